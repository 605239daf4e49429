#include "model/answers.hpp"

#include <map>
#include <set>

namespace tw {
namespace {

bool lacks_mark(const FederateSpec& reader, const InputSpec& input) {
  return reader.is_in_pool() && !input.delay.is_zero() && !input.may_answer;
}

/// Empty if it is in no pool.
std::string_view seat_name_of(const FederateSpec& federate) {
  return federate.is_in_pool() ? std::string_view{federate.seat.value().name} : std::string_view{};
}

std::set<Channel> read_by_several_seats(const ShardSpec& shard) {
  std::map<Channel, std::string_view> first_seats;
  std::set<Channel> channels;
  for (const FederateSpec& reader : shard.federates) {
    const std::string_view seat = seat_name_of(reader);
    if (seat.empty()) continue;
    for (const InputSpec& input : reader.inputs) {
      if (first_seats.try_emplace(input.channel, seat).first->second != seat) channels.insert(input.channel);
    }
  }
  return channels;
}

class SenderSearch {
 public:
  explicit SenderSearch(const Plan& plan) : plan_(plan) {
    for (const ShardSpec& shard : plan.shards) senders_.push_back(shard.senders_by_channel());
  }

  [[nodiscard]] bool hears_from(FederateId listener, std::string_view seat) const {
    std::vector<bool> seen(plan_.placements.size());
    std::vector<FederateId> found{listener};
    for (std::size_t next = 0; next < found.size(); ++next) {
      const auto [shard, position] = plan_.placements[found[next]];
      const FederateSpec& federate = plan_.shards[shard].federates[position];
      if (seat_name_of(federate) == seat) return true;
      for (const InputSpec& input : federate.inputs) {
        const FederateId sender = senders_[shard][input.channel];
        if (!seen[sender]) found.push_back(sender);
        seen[sender] = true;
      }
    }
    return false;
  }

 private:
  const Plan& plan_;
  std::vector<std::vector<FederateId>> senders_;  // By shard and channel.
};

}  // namespace

bool lacks_answer_marks(const ShardSpec& shard) {
  return std::ranges::any_of(shard.federates, [](const FederateSpec& reader) {
    return std::ranges::any_of(reader.inputs,
                               [&](const InputSpec& input) { return lacks_mark(reader, input); });
  });
}

void mark_answers(Plan& plan) {
  if (std::ranges::none_of(plan.shards, lacks_answer_marks)) return;
  const SenderSearch search{plan};
  for (ShardSpec& shard : plan.shards) {
    const std::set<Channel> broadcasts = read_by_several_seats(shard);
    const std::vector<FederateId> senders = shard.senders_by_channel();
    for (FederateSpec& reader : shard.federates) {
      for (InputSpec& input : reader.inputs) {
        if (!lacks_mark(reader, input)) continue;
        input.may_answer = !broadcasts.contains(input.channel) &&
                           search.hears_from(senders[input.channel], seat_name_of(reader));
      }
    }
  }
}

}  // namespace tw
