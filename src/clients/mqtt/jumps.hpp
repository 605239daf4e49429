#pragma once

#include <map>

#include "mqtt/complaints.hpp"
#include "mqtt/recent_tags.hpp"
#include "protocol/client_messages.hpp"

namespace tw::mqtt {

/// Tells of the jumps that a shard finds in its ports' sequences, each as a gap. Only the shard can find
/// them, since only it knows which messages are repeats. Call it from one thread at a time.
class Jumps {
 public:
  Jumps(Counts& counts, Complaints& complaints) : counts_(counts), complaints_(complaints) {}

  /// They are from before this bridge.
  void inherit(PortHandle port, const std::vector<history::Sequence>& jumped);
  /// An earlier bridge told of a jump before it acknowledged that message. So if the message comes again, the
  /// jump may be untold.
  void note_coming(PortHandle port, protocol::Numbered numbered, const std::string& topic);
  /// `topics` has the names of those whose messages have just been saved.
  void tell(PortHandle port, const std::vector<history::Sequence>& jumped,
            const std::map<std::uint64_t, std::string>& topics);

 private:
  struct Known {
    history::Sequence sequence;
    bool is_inherited = false;
  };

  void count(std::uint64_t gaps, const history::Sequence& sequence, const std::string& topic);

  Counts& counts_;
  Complaints& complaints_;
  std::map<std::pair<PortHandle, std::uint64_t>, Known> known_;
};

}  // namespace tw::mqtt
