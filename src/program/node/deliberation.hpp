#pragma once

#include "change/pending.hpp"
#include "node/keeper_watch.hpp"
#include "node/offered_files.hpp"

namespace tw::node {

/// A stopped node's way to the verdict of a change: change/agreement.hpp, on real files and connections.
/// Calls throw Error, and the node's next process goes on from what this one has stored.
class Deliberation {
 public:
  struct Options {
    std::size_t self = 0;  // In the order.
    std::filesystem::path folder;
    std::filesystem::path pack;
    bool is_current = false;
    bool needs_every_node = false;
  };

  /// Make it before the node serves its files, whose standing may say that it is current. The first two
  /// outlive this.
  Deliberation(const change::PendingChange& pending, ChangePeers& peers, Options options);

  /// Once it returns, the node has stored the verdict, and its own part if the change is made.
  change::Verdict reach_verdict();
  /// Serves for a moment those that still lack it, which would otherwise wait for the node's next process.
  void linger();

 private:
  [[nodiscard]] bool is_keeper() const { return options_.self < order_.keepers(); }
  [[nodiscard]] const std::string& name_of(std::size_t node) const { return order_.nodes[node].name; }
  void store_standing() const;
  /// Returns the verdict if that step decides it.
  std::optional<change::Verdict> take_step();
  void fetch_own_part(std::uint64_t proposal);
  void warn_of_silence();
  void make_proposal(change::Round round);
  /// Nothing if the other keepers have gone on meanwhile.
  std::optional<std::vector<change::Export>> gather_exports();
  [[nodiscard]] bool is_overtaken() const;
  bool fetch_proposal(std::uint64_t proposal, std::size_t holder);
  /// Offers that file too. Returns false if the holder does not send it.
  bool fetch(const std::string& name, std::size_t holder);

  const change::Order& order_;
  ChangePeers& peers_;
  Options options_;
  OfferedFiles offered_{options_.folder};
  Duration patience_;
  Duration patience_with_download_ = patience_;
  KeeperWatch watch_;
  std::uint64_t process_;
  change::Standing standing_;
  Duration joined_at_{};
  Duration decided_at_{};
  std::set<std::size_t> warned_of_;
};

}  // namespace tw::node
