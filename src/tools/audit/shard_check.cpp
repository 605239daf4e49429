#include "audit/shard_check.hpp"

#include <algorithm>
#include <utility>

#include "audit/fingerprint.hpp"

namespace tw::audit {
namespace {

/// A channel may be overtaken if it is in no loop, and each of its readers goes on by a timer and a timeout.
std::vector<bool> overtakable(const Wiring& wiring, const InboundLinkSpec& link) {
  const auto goes_on = [&](const Receiver& to) {
    const FederateSpec& reader = wiring.federate(to.federate);
    return std::min(reader.maxwait.initial, reader.inputs[to.input].absent_after) != forever &&
           std::ranges::any_of(reader.timers,
                               [](const TimerSpec& timer) { return timer.period > Duration{}; });
  };
  std::vector<bool> channels;
  channels.reserve(link.imports.size());
  for (Channel channel = link.first_channel; const ImportSpec& import : link.imports)
    channels.push_back(std::ranges::all_of(wiring.route(channel++).receivers, goes_on) &&
                       import.loop == none);
  return channels;
}

}  // namespace

ShardCheck::ShardCheck(const ShardSpec& spec, const std::vector<LinkCheck*>& inbound,
                       const std::vector<LinkCheck*>& outbound, std::vector<bool> never_times_out)
    : scene_(spec),
      never_times_out_(std::move(never_times_out)),
      quarantined_(spec.federates.size()),
      state_known_(spec.federates.size(), 1) {
  for (LinkCheck* link : inbound) {
    link->set_overtakable(overtakable(scene_.wiring, spec.inbound[inbound_.size()]));
    inbound_.emplace_back(link);
  }
  for (LinkCheck* link : outbound) outbound_.push_back({link, {}});
}

void ShardCheck::feed(const storage::Entry& entry) {
  if (entry.thin) return;
  scene_.entry = entry.index;
  try {
    ByteView records = *entry.payload;
    const history::BatchHeader header = history::take_header(records);
    if (entry.index != coverage_.last + 1) {
      start_over(entry.index);
      coverage_.checked_after = scene_.clock = header.sealed;
    }
    history::scan_records(translator_.translate(records),
                          [this](const auto& record) -> decltype(this->on(record)) { on(record); });
    hold_.end_entry(header.sealed);
    tenure_.end_entry(state_known_);
  } catch (const DecodeError& error) {
    scene_.flag(Promise::delivery, "the entry cannot be read: {}", error.what());
  }
  if (coverage_.first == 0) coverage_.first = entry.index;
  coverage_.last = entry.index;
  for (Outbound& out : outbound_) {
    if (out.shipment.in_order.count + out.shipment.overtakable.count > 0)
      out.link->sent(entry.index, std::exchange(out.shipment, {}));
  }
}

void ShardCheck::start_over(Index entry) {
  settle();
  if (coverage_.first != 0) ++coverage_.holes;
  std::ranges::fill(state_known_, 0);
  tables_known_ = false;
  content_.interrupt();
  hold_.interrupt();
  readers_.interrupt();
  for (Arrivals& in : inbound_) in.forget_position();
  for (Outbound& out : outbound_) out.link->sender_starts_at(entry);
}

bool ShardCheck::judged(std::uint32_t federate) {
  if (state_known_[Wiring::known(federate, state_known_.size())] != 0) return true;
  leave_unchecked(0);
  return false;
}

void ShardCheck::leave_unchecked(std::uint64_t messages) {
  coverage_.messages_unchecked += messages;
  coverage_.checked_after = std::max(coverage_.checked_after, scene_.clock);
}

void ShardCheck::settle() {
  if (const Route* route = std::exchange(undecided_.route, nullptr)) {
    for (const Receiver& to : route->receivers) {
      if (state_known_[to.federate] != 0 && !tenure_.reaches(to, undecided_.tag)) {
        tenure_.pass_by(to, undecided_.tag);
        continue;
      }
      deliver(to, {to.delay.apply(undecided_.tag), undecided_.fingerprint, undecided_.arrived, to.input},
              undecided_.overtaken);
    }
  }
  for (const history::Tardy& verdict : verdicts_) {
    if (!judged(verdict.federate) || delivery_.tardy(verdict)) continue;
    scene_.flag(Promise::tardiness, "{} has a tardy record for {}, but no such message came",
                scene_.wiring.input_name(verdict.federate, verdict.input), to_text(verdict.intended));
  }
  verdicts_.clear();
  tenure_.settle_drops();
  delivery_.settle_effects();
}

void ShardCheck::deliver(const Receiver& to, Delivery message, bool overtaken) {
  const auto is_own = [&](const history::Tardy& verdict) {
    return verdict.federate == to.federate && verdict.input == to.input && verdict.intended == message.tag;
  };
  if (!judged(to.federate)) return leave_unchecked(1);
  ++coverage_.messages_checked;
  const auto verdicts = std::ranges::count_if(verdicts_, is_own);
  const bool tardy = verdicts > 0 || tardy_.closed(to, message.tag);
  tardy_.on(to, message.tag, tardy, overtaken);
  if (tardy) {
    delivery_.postpone(to, message);
  } else {
    order_.on_time(to, message.tag);
    delivery_.enqueue(to, message);
  }
  if (verdicts > 1) {
    scene_.flag(Promise::delivery, "the message for {} at {} was tardy {} times", scene_.name(to),
                to_text(message.tag), verdicts);
  }
}

void ShardCheck::on(const history::Step& step) {
  settle();
  content_.on(step);
  if (!judged(step.federate)) return;
  schedule_.on(step);
  const std::span<const Delivery> waiting = delivery_.take(step);
  hold_.on(step, order_.on(step, waiting),
           std::min(delivery_.first_arrival(step, waiting), tenure_.ends_at(step.federate, step.tag)));
  if (!tenure_.on(step)) return;
  tenure_.drop_actions(step.federate, order_.vacate(step.federate));
  sift(step.federate);
  tardy_.vacate(step);
}

void ShardCheck::sift(std::uint32_t federate) {
  delivery_.drop_if(federate, [this](const Receiver& to, Tag sent) {
    if (tenure_.reaches(to, sent)) return false;
    tenure_.pass_by(to, sent);
    return true;
  });
}

void ShardCheck::on(const history::Emit& emit) {
  settle();
  content_.on(emit);
  readers_.on(emit);
  undecided_ = {&scene_.wiring.route(emit.channel), emit.tag, fingerprint(emit.payload), scene_.clock};
  if (const std::uint32_t writer = undecided_.route->writer; state_known_[writer] != 0)
    tenure_.on(emit, writer);
  for (const LinkSlot& slot : undecided_.route->links) {
    auto& [link, shipment] = outbound_[slot.link];
    Bundle& bundle = link->is_overtakable(slot.position) ? shipment.overtakable : shipment.in_order;
    bundle.add({1, fingerprint(undecided_.fingerprint, emit.tag, slot.position)});
  }
}

void ShardCheck::on(const history::Arrive& arrive) {
  settle();
  content_.on(arrive, overtaken_arrive_);
  undecided_ = {&scene_.wiring.route(arrive.channel), arrive.tag, fingerprint(arrive.payload), scene_.clock,
                overtaken_arrive_};
  const LinkSlot& slot = undecided_.route->links.front();
  inbound_[slot.link].add(fingerprint(undecided_.fingerprint, arrive.tag, slot.position));
}

void ShardCheck::on(const history::Effect& effect) {
  readers_.on(effect);
  if (judged(effect.federate)) delivery_.on(effect);
}

void ShardCheck::on(const history::Timeout& timeout) {
  settle();
  const Receiver& to = scene_.wiring.receiver(timeout.federate, timeout.input);
  if (never_times_out_[to.federate]) {
    scene_.flag(Promise::hold, "{} timed out {}, though a complete federate depends on it", scene_.name(to),
                to_text(timeout.event));
  }
  if (!judged(to.federate)) return;
  const bool still_silent = tardy_.continues(to, timeout);
  hold_.on(timeout, still_silent, still_silent && tenure_.is_long_silent(timeout, state_known_));
  tardy_.on(timeout);
}

void ShardCheck::on(const history::Tardy& verdict) {
  std::ignore = scene_.wiring.receiver(verdict.federate, verdict.input);
  verdicts_.push_back(verdict);
  order_.on_tardy();
}

void ShardCheck::on(const history::Stamp& stamp) {
  if (!judged(stamp.federate)) return;
  if (!verdicts_.empty()) tenure_.on_handled(verdicts_.back());
  order_.on(stamp);
  hold_.on(stamp);
}

void ShardCheck::on(const history::MaxwaitChange& change) {
  if (judged(change.federate)) hold_.on(change);
}

void ShardCheck::on(const history::NewSettings& settings) {
  if (judged(settings.federate)) hold_.on(settings);
}

void ShardCheck::on(const history::Rebind& rebind) {
  if (judged(rebind.federate)) schedule_.on(rebind);
}

void ShardCheck::on(const history::Switch& note) {
  if (judged(note.federate)) schedule_.on(note);
}

void ShardCheck::on(const history::EndOfStream& end) {
  if (!judged(end.federate)) return;
  order_.on(end);
  content_.on(end);
}

void ShardCheck::on(const history::Tenure& tenure) {
  settle();
  if (!judged(tenure.federate)) return;
  tenure_.on(tenure);
  if (scene_.wiring.kind(tenure.federate) == abi::Kind::ingress) return;
  if (tenure.is_on() || tenure.is_epilogue) sift(tenure.federate);
  order_.on(tenure);
  hold_.on(tenure);
  content_.on(tenure);
}

void ShardCheck::on(const history::Dropped& dropped) {
  if (judged(dropped.federate)) tenure_.on(dropped);
}

void ShardCheck::on(const history::Progress& progress) {
  if (judged(progress.federate)) tenure_.on(progress);
}

void ShardCheck::on(const history::Skip& skip) {
  if (judged(skip.federate)) order_.on(skip);
}

void ShardCheck::on(const history::StopAt& stop) {
  order_.on(stop);
  hold_.let_go();
}

void ShardCheck::on(const history::Gap& gap) {
  order_.on(gap);
  hold_.let_go();
}

void ShardCheck::on(const history::Quarantine& quarantine) {
  quarantined_[Wiring::known(quarantine.federate, quarantined_.size())] = true;
}

void ShardCheck::on(const history::Release& release) {
  settle();
  quarantined_[Wiring::known(release.federate, quarantined_.size())] = false;
  hold_.let_go();
}

void ShardCheck::on(const history::Overtaken& overtaken) {
  inbound_[Wiring::known(overtaken.link, inbound_.size())].set_lacking(overtaken.ranges);
  overtaken_arrive_ = overtaken.arriving;
}

void ShardCheck::on(const history::LinkPosition& position) {
  Arrivals& in = inbound_[Wiring::known(position.link, inbound_.size())];
  overtaken_arrive_ = false;
  if (in.goes_back(position)) {
    scene_.flag(Promise::delivery, "its link from shard {} went back from entry {} to {}",
                scene_.wiring.spec().inbound[position.link].from, *in.position(), position.index);
  }
  if (const auto unchecked = in.reach(position, scene_.entry, scene_.clock)) leave_unchecked(*unchecked);
}

void ShardCheck::compare(const history::Snapshot& snapshot) {
  if (tenure_.is_vacant(snapshot.federate)) {
    sift(snapshot.federate);
    if (!snapshot.keeps_for_next_holder()) {
      tenure_.raise_floor(snapshot);
      delivery_.drop_if(snapshot.federate,
                        [&](const Receiver& /*to*/, Tag sent) { return sent < snapshot.floor; });
    }
  }
  delivery_.compare(snapshot);
  schedule_.compare(snapshot);
}

void ShardCheck::on(const history::Snapshot& snapshot) {
  settle();
  tenure_.note_missed(snapshot);
  if (judged(snapshot.federate)) return compare(snapshot);
  if (!tables_known_) return;
  order_.restore(snapshot);
  delivery_.restore(snapshot);
  hold_.restore(snapshot);
  tardy_.restore(snapshot);
  tenure_.restore(snapshot);
  schedule_.restore(snapshot);
  state_known_[snapshot.federate] = 1;
}

void ShardCheck::on(const history::Queued& queued) {
  const Receiver& to = scene_.wiring.receiver(queued.federate, queued.input);
  for (const auto& [tag, payload] : queued.messages)
    deliver(to, {tag, fingerprint(payload), scene_.clock, queued.input}, false);
}

void ShardCheck::on(const history::Checkpoint& checkpoint) {
  readers_.on(checkpoint);
  if (tables_known_) return;
  if (checkpoint.inbound.size() != inbound_.size())
    throw DecodeError("a checkpoint has the wrong number of links");
  on(checkpoint.stops);
  order_.restore(checkpoint);
  tenure_.restore(checkpoint);
  for (Arrivals& in : inbound_) in.set_lacking({});
  for (const history::Overtaken& overtaken : checkpoint.overtaken) on(overtaken);
  for (std::uint32_t link = 0; link < inbound_.size(); ++link) {
    if (!inbound_[link].position()) on(checkpoint.inbound[link]);
  }
  quarantined_.assign(quarantined_.size(), false);
  for (const history::Quarantine& quarantine : checkpoint.quarantined) on(quarantine);
  tables_known_ = true;
}

void ShardCheck::finish(bool stop_completed, Findings& findings) {
  settle();
  for (std::uint32_t link = 0; link < inbound_.size(); ++link) {
    stop_completed ? inbound_[link].confirm_all() : inbound_[link].finish();
    coverage_.messages_unchecked += inbound_[link].unconfirmed();
    if (inbound_[link].loose() == 0) continue;
    if (inbound_[link].waits_for_more()) {
      leave_unchecked(inbound_[link].loose());
      if (tables_known_) findings.with_gaps.insert(scene_.wiring.spec().id);
      continue;
    }
    scene_.flag(Promise::delivery,
                "{} arrivals from shard {} have no link position, so they would come again",
                inbound_[link].loose(), scene_.wiring.spec().inbound[link].from);
  }
  if (stop_completed && !order_.stop() && tables_known_ && coverage_.last != 0)
    scene_.flag(Promise::order, "its history does not end in a stop");
  if (stop_completed && order_.stop()) {
    findings.stop = findings.stop.value_or(*order_.stop());
    if (findings.stop != order_.stop()) {
      scene_.flag(Promise::order, "its history ends at the stop {}, and another shard's at {}",
                  to_text(*order_.stop()), to_text(*findings.stop));
    }
  }
  for (std::uint32_t federate = 0; federate < state_known_.size(); ++federate) {
    if (state_known_[federate] == 0) continue;
    if (tenure_.is_vacant(federate))
      delivery_.drop_if(federate, [](const Receiver& /*to*/, Tag /*sent*/) { return true; });
    if (stop_completed && order_.stop() && must_finish(federate)) {
      order_.expect_done(federate, *order_.stop());
      delivery_.expect_done(federate, *order_.stop());
      if (!order_.may_be_full(federate)) delivery_.expect_verdicts(federate);
    }
    if (!quarantined_[federate]) finish_hold(federate);
    findings.pending += delivery_.waiting(federate);
  }
  coverage_.messages_cut = readers_.messages_cut();
  coverage_.missed_by_spares = tenure_.missed_by_spares();
  findings.shards[scene_.wiring.spec().id] = coverage_;
  findings.violations.add(std::exchange(scene_.violations, {}));
}

void ShardCheck::finish_hold(std::uint32_t federate) {
  Delivery next{.tag = order_.next_own_event(federate)};
  if (const Delivery* message = delivery_.next(federate); message != nullptr && message->tag < next.tag)
    next = *message;
  if (next.tag > order_.stop().value_or(Tag::never())) return;
  coverage_.overrunning += hold_.finish(federate, next.tag.time, next.arrived) ? 1 : 0;
}

void ShardCheck::expect(Channel import, Tag sent, bool stop_completed, Findings& findings) {
  const std::optional<Tag> arrived = last_message(import);
  // In a trimmed history, a channel with no arrival may have had it before the start.
  if (arrived ? *arrived >= sent : coverage_.first != 1) return;
  for (const Receiver& to : scene_.wiring.route(import).receivers) {
    if (!tenure_.reaches(to, sent)) continue;
    const Tag tag = to.delay.apply(sent);
    const bool overtaken = order_.passed(to, tag) && !tardy_.closed(to, tag);
    const bool stranded = stop_completed && order_.stop() >= tag && must_finish(to.federate);
    if (state_known_[to.federate] == 0 || !(overtaken || stranded)) continue;
    scene_.flag(Promise::delivery, "the message for {} at {} never arrived", scene_.name(to), to_text(tag));
  }
  findings.violations.add(std::exchange(scene_.violations, {}));
}

}  // namespace tw::audit
