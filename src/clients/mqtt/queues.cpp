#include "mqtt/queues.hpp"

#include "mqtt/filters.hpp"

namespace tw::mqtt {
namespace {

/// For a connection that only visits a queue. What it is sent comes again.
constexpr Session visit_session{.resumes = true, .expiry = never_expires, .window = 1};

void await_pong(BrokerLink& link) {
  for (link.ping(); !link.answered();) link.exchange(std::chrono::milliseconds{100});
}

}  // namespace

void note_gap(const Shared& shared, const std::string& queue) {
  ++shared.counts.gaps;
  shared.say(fmt::format(
      "there is a gap: the broker has forgotten the bridge's session {}, and any messages that waited in it",
      queue));
}

Queues::Queues(const Routing& routing, const Shared& shared, std::uint32_t naming,
               std::function<void(const std::string&)> drain)
    : routing_(routing), shared_(shared), stem_(shared.broker.client_id + "-in"), drain_(std::move(drain)) {
  for (const auto& [shard, ports] : routing.ports_by_shard())
    current_[shard].queue = routing.queue_for(shard, stem_, naming);
}

BrokerQueue Queues::shared_queue(bool exists) const {
  return {stem_, {routing_.filters().begin(), routing_.filters().end()}, exists};
}

Queues::Former& Queues::former(const std::string& name) {
  return *std::ranges::find(formers_, name, &BrokerQueue::name);
}

void Queues::learn(const std::vector<BrokerQueue>& saved) {
  std::set<std::string_view> in_use;
  for (const auto& [shard, each] : current_) in_use.insert(each.queue.name);
  for (auto older = saved.begin(); older != saved.end(); ++older) {
    const auto is_its_heir = [&](const BrokerQueue& newer) {
      return !in_use.contains(newer.name) && overlap(older->filters, newer.filters);
    };
    if (in_use.contains(older->name) && std::any_of(older + 1, saved.end(), is_its_heir))
      throw QueueNameTaken("{} has yet to be drained, so the bridge gives its queues other names",
                           older->name);
  }
  const std::scoped_lock lock(mutex_);
  for (const BrokerQueue& queue : saved) {
    if (in_use.contains(queue.name)) continue;
    if (std::ranges::count(formers_, queue.name, &BrokerQueue::name) == 0) {
      formers_.push_back({queue});
      drain_(queue.name);
    } else {
      former(queue.name).include(queue);
      report_if_lost(former(queue.name));
    }
  }
}

std::vector<BrokerQueue> Queues::list(const std::vector<BrokerQueue>& knew) {
  std::vector<BrokerQueue> all;
  const auto add = [&](const BrokerQueue& queue) {
    all.push_back({queue.name, queue.filters});
    const auto known = std::ranges::find(knew, queue.name, &BrokerQueue::name);
    if (known != knew.end()) all.back().include(*known);
  };
  const std::scoped_lock lock(mutex_);
  for (const Former& each : formers_) {
    if (!each.is_drained) add(each);
  }
  // A wildcard also gets copies of other queues' messages, so those queues are to be drained first.
  for (const bool wild : {false, true}) {
    for (const auto& [shard, each] : current_) {
      if (std::ranges::any_of(each.queue.filters, has_wildcard) == wild) add(each.queue);
    }
  }
  return all;
}

void Queues::learn_from_broker(std::vector<BrokerQueue> listed) {
  // A former queue is erased, so the list must not name anybody else's session.
  std::erase_if(listed, [&](const BrokerQueue& queue) {
    return !queue.name.starts_with(stem_) ||
           queue.name.find_first_not_of("0123456789abcdef", stem_.size()) != std::string::npos;
  });
  learn(listed);
  // A restored shard may know only some of them, so the broker's order holds.
  const std::scoped_lock lock(mutex_);
  const auto place = [&](const Former& each) {
    return std::ranges::find(listed, each.name, &BrokerQueue::name);
  };
  formers_.sort([&](const Former& one, const Former& other) { return place(one) < place(other); });
}

std::vector<BrokerQueue> Queues::list_for_broker(const std::vector<BrokerQueue>& had) {
  std::vector<BrokerQueue> queues = list({});
  if (is_listed_everywhere()) return queues;
  // An heir has no topics yet, so an edit that is undone meanwhile need not wait for a dead shard.
  std::erase_if(queues, [&](const BrokerQueue& queue) {
    return std::ranges::count(had, queue.name, &BrokerQueue::name) == 0 && !may_be_read(queue.name);
  });
  return queues;
}

void Queues::share_list(const std::stop_token& stop) {
  const std::scoped_lock lock(sharing_);
  if (!needs_list_ || (at_broker_ && !is_list_in_doubt_ && at_broker_ == list_for_broker(*at_broker_)))
    return;
  BrokerList broker(shared_.broker, stop);
  constexpr std::string_view advice =
      "{}. The bridge needs it to retain a list on {}. If it cannot, say keeps_list = false under [broker]";
  try {
    update_list(broker);
  } catch (const BrokerRefusal& refusal) {
    throw BrokerRefusal(advice, refusal.what(), list_topic(shared_.broker));
  } catch (const BrokerLost& lost) {
    throw BrokerLost(advice, lost.what(), list_topic(shared_.broker));
  }
}

void Queues::update_list(BrokerList& broker) {
  if (!at_broker_) {
    std::optional<std::vector<BrokerQueue>> listed = broker.read();
    needs_list_ = listed.has_value();
    if (!listed) return;
    learn_from_broker(*listed);
    at_broker_ = std::move(listed);
  }
  std::vector<BrokerQueue> queues = list_for_broker(*at_broker_);
  if (is_list_in_doubt_ || at_broker_ != queues) broker.write(queues);
  is_list_in_doubt_ = false;
  at_broker_ = std::move(queues);
}

bool Queues::may_be_read(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto as_former = std::ranges::find(formers_, name, &BrokerQueue::name);
  const auto is_it = [&](const auto& each) { return each.second.queue.name == name; };
  const std::vector<std::string>& filters = as_former != formers_.end()
                                                ? as_former->filters
                                                : std::ranges::find_if(current_, is_it)->second.queue.filters;
  return std::all_of(formers_.begin(), as_former, [&](const Former& earlier) {
    return earlier.is_drained || !overlap(filters, earlier.filters);
  });
}

bool Queues::all_drained() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(formers_, &Former::is_drained);
}

std::vector<std::string> Queues::filters_of_former(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return former(name).filters;
}

void Queues::note_drained(const std::string& name, bool was_found) {
  const std::scoped_lock lock(mutex_);
  Former& drained = former(name);
  drained.is_drained = true;
  drained.is_missed = !was_found;
  report_if_lost(drained);
}

void Queues::report_if_lost(Former& former) const {
  if (!former.exists || !std::exchange(former.is_missed, false)) return;
  ++shared_.counts.gaps;
  shared_.say(fmt::format(
      "there may be a gap: the broker no longer has {}, and a shard never heard that it was drained",
      former.name));
}

void Queues::check_broker(const std::stop_token& stop) {
  const std::scoped_lock lock(checking_);
  if (is_checked_ || current_.size() == 1) return;
  const ShardId one = current_.begin()->first;
  const ShardId other = current_.rbegin()->first;
  BrokerLink first(shared_.broker, of(one).name, visit_session, stop);
  BrokerLink second(shared_.broker, of(other).name, visit_session, stop);
  try {
    await_pong(first);
  } catch (const BrokerLost&) {
    await_pong(second);
    throw BrokerRefusal(
        "it gives one session to all of the bridge's connections, but {} and {} are on different shards, and "
        "need one each. Let it name sessions by the client id, or give each shard a bridge with its own "
        "login",
        routing_.ports_by_shard().at(one).front().port.name,
        routing_.ports_by_shard().at(other).front().port.name);
  }
  is_checked_ = true;
}

void Queues::subscribe_heirs(const std::string& former, const std::stop_token& stop) {
  share_list(stop);
  const std::vector<std::string> filters = filters_of_former(former);
  for (auto& [shard, heir] : current_) {
    if (!overlap(heir.queue.filters, filters)) continue;
    const std::scoped_lock lock(heir.connecting);
    if (heir.is_subscribed) continue;
    BrokerLink link(shared_.broker, heir.queue.name, visit_session, stop);
    const auto refusals = link.subscribe_all(heir.queue.filters);
    if (!refusals.empty()) throw BrokerRefusal("{}", refusals.begin()->second);
    heir.is_subscribed = true;
  }
}

void Queues::subscribe_own(ShardId shard, const std::function<void()>& subscribe) {
  Current& own = current_.at(shard);
  const std::scoped_lock lock(own.connecting);
  subscribe();
  own.is_subscribed = true;
}

}  // namespace tw::mqtt
