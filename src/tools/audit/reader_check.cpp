#include "audit/reader_check.hpp"

#include "history/subscribers.hpp"

namespace tw::audit {

void ReaderCheck::Owed::add(history::Cursor cursor) {
  if (runs.empty() ||
      history::Cursor{runs.back().from.index, runs.back().from.taken + runs.back().count} != cursor)
    runs.push_back({cursor});
  ++runs.back().count;
}

std::uint64_t ReaderCheck::Owed::take_before(history::Cursor place) {
  std::uint64_t taken = 0;
  while (!runs.empty() && runs.front().from < place) {
    Run& run = runs.front();
    const std::uint32_t count =
        run.from.index < place.index ? run.count : std::min(run.count, place.taken - run.from.taken);
    taken += count;
    run.from.taken += count;
    run.count -= count;
    if (run.count == 0) runs.pop_front();
  }
  return taken;
}

ReaderCheck::ReaderCheck(Scene& scene) : scene_(scene) {
  const ShardSpec& spec = scene.wiring.spec();
  for (std::uint32_t federate = 0; federate < spec.federates.size(); ++federate) {
    if (spec.federates[federate].allowance.gaps) sinks_[federate];
  }
  on(history::ShardSettings{});
}

void ReaderCheck::interrupt() {
  knows_subscribers_ = false;
  by_channel_.clear();
  subscribers_.clear();
  for (auto& [sink, owed] : sinks_) owed = {scene_.entry};
}

history::Cursor ReaderCheck::advance(history::Cursor& stream) const {
  if (stream.index != scene_.entry) stream = {scene_.entry};
  return {stream.index, stream.taken++};
}

const SubscriberSpec& ReaderCheck::subscriber(std::uint32_t position) const {
  return subscribed_[Wiring::known(position, subscribed_.size())];
}

void ReaderCheck::on(const history::Emit& emit) {
  if (emit.channel >= by_channel_.size()) return;
  for (Owed* owed : by_channel_[emit.channel]) {
    if (scene_.entry >= owed->known_from) owed->add(advance(owed->next));
  }
}

void ReaderCheck::on(const history::Effect& effect) {
  if (sinks_.empty()) return;
  const history::Cursor cursor = advance(next_effect_);
  if (const auto sink = sinks_.find(effect.federate); sink != sinks_.end()) sink->second.add(cursor);
}

void ReaderCheck::on(const history::SubscriberPosition& position) {
  if (knows_subscribers_) subscribers_.at(subscriber(position.subscriber).name).take_before(position.cursor);
}

void ReaderCheck::on(const history::SinksDone& done) {
  for (auto& [sink, owed] : sinks_) owed.take_before({done.index + 1});
}

void ReaderCheck::on(const history::Cut& cut) {
  messages_cut_ += cut.lost.messages;
  const bool is_sink = cut.reader.kind == history::ReaderId::Kind::sink;
  if (!is_sink && !knows_subscribers_) return;
  const std::uint32_t position = cut.reader.position;
  const std::string& name = is_sink ? scene_.name(position) : subscriber(position).name;
  if (is_sink ? !sinks_.contains(position) : !subscriber(position).allowance.gaps)
    return scene_.flag(Promise::delivery, "messages were cut for {}, which allows no gap", name);
  Owed& owed = is_sink ? sinks_.at(position) : subscribers_.at(name);
  // How far a sink has got is logged only now and then.
  const std::uint64_t earlier = owed.take_before(cut.from);
  const std::uint64_t lost = owed.take_before({cut.through + 1}) + (is_sink ? 0 : earlier);
  if (cut.from.index >= owed.known_from && lost != cut.lost.messages) {
    scene_.flag(Promise::delivery, "a cut for {} counts {} messages, and drops {}", name, cut.lost.messages,
                lost);
  }
}

void ReaderCheck::on(const history::ShardSettings& settings) {
  if (!knows_subscribers_) return;
  subscribed_ = history::subscribers_in(scene_.wiring.spec(), settings);
  by_channel_.assign(subscribed_.empty() ? 0 : scene_.wiring.spec().own_channels(), {});
  std::map<std::string, Owed> earlier = std::exchange(subscribers_, {});
  for (const SubscriberSpec& each : subscribed_) {
    subscribers_.insert(earlier.extract(each.name));
    by_channel_[each.channel].push_back(
        &subscribers_.try_emplace(each.name, Owed{scene_.entry + 1}).first->second);
  }
}

void ReaderCheck::on(const history::Checkpoint& checkpoint) {
  if (!std::exchange(knows_subscribers_, true)) on(checkpoint.settings);
  for (std::size_t each = 0; each < std::min(subscribed_.size(), checkpoint.subscribers.size()); ++each) {
    const std::string& name = subscribed_[each].name;
    if (const std::uint64_t lost = subscribers_.at(name).take_before(checkpoint.subscribers[each])) {
      scene_.flag(Promise::delivery,
                  "the log lets go of {} messages for {} that were neither acknowledged nor cut", lost, name);
    }
  }
}

}  // namespace tw::audit
