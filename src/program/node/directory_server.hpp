#pragma once

#include <functional>
#include <thread>

#include "net/transport.hpp"
#include "node/black_box.hpp"
#include "node/change_desk.hpp"
#include "node/code_lender.hpp"
#include "node/code_receiver.hpp"
#include "node/controls.hpp"
#include "node/ended_generations.hpp"
#include "node/gossip.hpp"
#include "node/monitor.hpp"
#include "node/permits.hpp"
#include "node/setup.hpp"

namespace tw::node {

/// Answers clients' questions on a thread of its own, since the first one has to load the whole plan.
class DirectoryServer {
 public:
  using OnExit = std::function<void(const protocol::StopOutcome&, bool for_change)>;
  using TakeCall = std::function<void(net::Stream, PermitOf)>;

  /// `adopt` and `on_exit` are called on the server's thread.
  DirectoryServer(const Setup& setup, Controls& controls, Monitor& monitor, CodeReceiver& code,
                  ChangeDesk& changes, BlackBox& black_box, Gossip::Adopt adopt, OnExit on_exit);
  ~DirectoryServer();
  DirectoryServer(const DirectoryServer&) = delete;
  DirectoryServer& operator=(const DirectoryServer&) = delete;

  /// Takes a call whose Hello has been checked. Any thread may call it.
  void answer(net::Stream stream);
  /// Works out what a caller may do, and then hands its call to `take`, which may be
  /// on the server's thread. Any thread may call it.
  void pass_on(net::Stream stream, TakeCall take);
  /// Runs that on the server's thread. Any thread may call it.
  void with_gossip(std::function<void(Gossip&)> work);
  /// The node leads the shard that keeps the table of names, and then ceases to. Any thread may call these.
  void learn_names(std::vector<TypeFacts> claims);
  void doubt_names();
  void learn_subscribers(std::vector<history::SubscriberEdit> edits);

 private:
  void on_frame(net::ClientTable::Id client, ByteView frame, const trust::Peer* peer);
  /// None for a question that is not about files or changes.
  std::optional<protocol::Answer> transfer(net::ClientTable::Id client, const protocol::Question& question);
  void ask_black_box(net::ClientTable::Id client, const protocol::AskBlackBox& asked);
  directory::Directory& directory();

  const Setup& setup_;
  const net::Station& station_ = setup_.station;
  Controls& controls_;
  Monitor& monitor_;
  CodeReceiver& code_;
  CodeLender lender_{setup_};
  ChangeDesk& changes_;
  EndedGenerations ended_{setup_.folder};
  BlackBox& black_box_;
  std::map<net::ClientTable::Id, Bytes> replies_;  // The last from the black box.
  std::map<net::ClientTable::Id, Bytes> uploads_;
  OnExit on_exit_;
  net::EventLoop loop_;
  net::ClientTable clients_;
  Gossip gossip_;
  std::optional<Plan> plan_;
  std::optional<directory::Directory> directory_;
  std::vector<TypeFacts> new_names_ = setup_.modules.names;  // Those that it has yet to be given.
  bool has_all_names_ = false;
  std::optional<Permits> permits_;
  bool starts_again_ = false;  // It has been told to exit for a change.
  bool quitting_ = false;
  std::jthread thread_;
};

}  // namespace tw::node
