#include "shard/serve/subscriptions.hpp"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

#include "base/error.hpp"
#include "base/prefetch.hpp"
#include "history/batch.hpp"
#include "shard/serve/signing.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// For all subscribers together, so that many of them lag before any federate does.
constexpr std::uint64_t scanned_bytes_per_poll = std::uint64_t{256} << 10U;
constexpr std::size_t shared_bytes_per_poll = std::size_t{4} << 20U;
constexpr std::size_t least_shared_channels = 1024;
constexpr std::size_t max_unsent_bytes = std::size_t{1} << 20U;
constexpr Duration heartbeat = 100ms;
/// Heartbeats fall on this grid, so that many clients do not wake the thread one by one.
constexpr Duration heartbeat_grid = 20ms;
constexpr Duration congestion_retry = 2ms;
constexpr std::size_t feeds_fetched_ahead = 4;

}  // namespace

void Subscriptions::subscribe(ClientId client, const protocol::Subscribe& request,
                              const std::string& certificate) {
  const auto refuse = [&](std::string reason) {
    reply(parts_.network, client, protocol::Refused{.reason = std::move(reason)});
  };
  follow_renumbering();
  std::vector<Channel> channels = request.channels;
  std::uint32_t durable = none;
  std::map<Channel, Index> later_starts;
  Bookmark place{{parts_.gate.released() + 1}};
  if (!request.durable.empty()) {
    const std::vector<SubscriberSpec>& known = tables_.subscribed;
    durable = first_output_of(known, request.durable);
    if (durable == none)
      return refuse(fmt::format("there is no durable subscriber \"{}\" here", request.durable));
    const SubscriberOutputs outputs = outputs_with(known, durable);
    durable = least_acknowledged(durable);
    place.cursor = tables_.acknowledged[durable];
    channels.clear();
    for (const std::uint32_t each : outputs) {
      channels.push_back(known[each].channel);
      if (tables_.acknowledged[each] > place.cursor)
        later_starts[channels.back()] = tables_.acknowledged[each].index;
    }
  } else if (!are_outputs(channels, parts_.spec)) {
    return refuse("there is no such output in this shard");
  } else if (request.start == protocol::Start::earliest) {
    place.cursor = protocol::earliest_cursor;
  }
  const auto seat_of = [&](Channel channel) { return state_.pools.seat_of(state_.channels[channel].writer); };
  const SeatMembers* seat = request.ticket && !channels.empty() ? seat_of(channels.front()) : nullptr;
  Tag until = Tag::never();
  Index taken_from = 0;  // Nobody can subscribe to a seat before it has taken it.
  if (request.ticket) {
    if (seat == nullptr || seat->ports.empty() ||
        std::ranges::count(channels, seat, seat_of) != std::ssize(channels))
      return refuse("those are not the outputs of one seat");
    const std::optional<Tag> next = next_tenure(state_, *seat, *request.ticket);
    if (!next)
      return refuse_holder(client,
                           "that seat has had another holder, and no such tenure within the replay window");
    until = *next;
    if (!request.cursor && request.start == protocol::Start::now)
      taken_from = until == Tag::never() ? state_.tenures.at(seat->ports.front()).taken_from : 1;
  }
  place.cursor = request.cursor.value_or(place.cursor);
  place.seeking = durable == none && place.cursor == protocol::earliest_cursor;
  if (place.seeking) place.cursor = {trimmer_.holds_whole_window() ? parts_.log.first() : 1};
  if (taken_from != 0) place = {.cursor = {std::max(taken_from, parts_.log.first())}, .seeking = true};
  Feed feed{.client = client,
            .reading = {std::move(channels), parts_.spec},
            .place = place,
            .durable = durable,
            .name = request.durable,
            .unsent = FeedWriter{request.packed},
            .later_starts = std::move(later_starts),
            .certificate = certificate};
  if (request.ticket) {
    if (until == Tag::never()) feed.tenure = &state_.tenures.at(seat->ports.front());
    feed.since = request.ticket->since;
    feed.until = until;
    feed.is_of_seat = true;
    excerpts_.keep(feed.reading.channels());
  }
  const protocol::Subscribed answer{request.cursor.value_or(resume_at(feed))};
  const bool asks_its_place = durable != none && !request.cursor;
  feed.answered = !asks_its_place;
  forget(client);
  Feed& kept = feeds_.emplace(client, std::move(feed)).first->second;
  out_of_step_[client] = &kept;
  if (kept.tenure != nullptr) holders_[kept.tenure->federate].insert(client);
  if (until != Tag::never()) end_after_open_entry(client);
  for (const Channel channel : kept.reading.channels()) state_.channels[channel].subscribed = true;
  readers_.resize(parts_.spec.own_channels());
  was_read_.resize(readers_.size());
  for (const Channel channel : kept.reading.channels()) {
    was_read_[channel] = true;
    if (readers_[channel].empty() || readers_[channel].back() != &kept) readers_[channel].push_back(&kept);
  }
  if (!asks_its_place) return reply(parts_.network, client, answer);
  // A deposed leader could give a place that has since been acknowledged and trimmed. Committing rules that
  // out.
  parts_.note(history::SubscriberPosition{durable, place.cursor});
  parts_.after_commit([this, client, answer] {
    const auto found = feeds_.find(client);
    if (found == feeds_.end()) return;
    found->second.answered = true;
    reply(parts_.network, client, answer);
  });
}

void Subscriptions::forget(ClientId client) {
  const auto found = feeds_.find(client);
  if (found == feeds_.end()) return;
  for (const Channel channel : found->second.reading.channels())
    boost::remove_erase(readers_[channel], &found->second);
  fall_out_of_step(found->second);
  out_of_step_.erase(client);
  past_holders_.erase(client);
  std::erase(gathering_, &found->second);
  if (const history::Tenure* tenure = found->second.tenure) holders_[tenure->federate].erase(client);
  feeds_.erase(found);
}

void Subscriptions::acknowledge(ClientId client, history::Cursor cursor) {
  follow_renumbering();
  const auto found = feeds_.find(client);
  const protocol::Refused refusal{.reason =
                                      "only a durable subscriber acknowledges, and only what it was sent"};
  if (found == feeds_.end() || found->second.durable == none) return reply(parts_.network, client, refusal);
  const history::Cursor& position = tables_.acknowledged[found->second.durable];
  if (cursor > history::Cursor{parts_.gate.released() + 1}) {
    // A later leader may have sent it. Only a commit shows that there is none.
    parts_.note(history::SubscriberPosition{found->second.durable, position});
    return parts_.reply_after_commit(client, refusal);
  }
  if (cursor > position) {
    const history::SubscriberPosition note{found->second.durable, cursor};
    tables_.apply(note);
    parts_.note(note);
  }
  parts_.reply_after_commit(client, protocol::Acknowledged{position});
}

void Subscriptions::follow_renumbering() {
  if (std::exchange(renumberings_, tables_.renumberings) == tables_.renumberings) return;
  durable_places_.start_over();
  for (auto next = out_of_step_.begin(); next != out_of_step_.end();) {
    Feed& feed = *next++->second;
    if (feed.durable == none) continue;
    const std::uint32_t first = first_output_of(tables_.subscribed, feed.name);
    if (first != none) {
      feed.durable = least_acknowledged(first);
      continue;
    }
    parts_.reply_after_commit(
        feed.client, protocol::Refused{.reason = fmt::format(
                                           "an apply has removed the durable subscriber \"{}\"", feed.name)});
    forget(feed.client);
  }
}

std::uint32_t Subscriptions::least_acknowledged(std::uint32_t output) const {
  return std::ranges::min(outputs_with(tables_.subscribed, output), {},
                          [this](std::uint32_t each) { return tables_.acknowledged[each]; });
}

bool Subscriptions::skip_cut(Feed& feed, Duration now) {
  if (feed.durable == none || tables_.cuts.empty()) return true;
  const history::Cut* cut = tables_.cut_of(
      {history::ReaderId::Kind::subscriber, outputs_with(tables_.subscribed, feed.durable).front()});
  if (cut == nullptr || feed.place.cursor >= cut->end ||
      feed.place.cursor < tables_.acknowledged[feed.durable])
    return true;
  if (cut->entry > parts_.gate.released()) return false;
  if (!feed.unsent.empty()) speak(feed, now);
  feed.place.cursor = cut->end;
  reply(parts_.network, feed.client, protocol::Skipped{cut->from, cut->end, cut->lost});
  return true;
}

void Subscriptions::skip_quiet_stretch(Feed& feed) const {
  if (feed.durable != none && feed.place.cursor >= tables_.acknowledged[feed.durable])
    feed.place.cursor = std::max(feed.place.cursor, tables_.subscribers[feed.durable]);
}

bool Subscriptions::borrows(const Feed& feed) const {
  return feed.place.cursor.index < parts_.log.first() && !trimmer_.holds_whole_window() &&
         !(feed.lenders && feed.lenders->exhausted());
}

Duration Subscriptions::borrow(ClientId client, Feed& feed, Duration now) {
  if (!feed.lenders) feed.lenders.emplace(parts_.spec, node_, now);
  if (const std::optional<WorkerAddress> lender = feed.lenders->poll(now, !trimmer_.has_cut_window())) {
    const Recall question{client, feed.reading.channels(), feed.place, parts_.log.first() - 1};
    parts_.network.send(*lender, to_other_copy(Envelope::Kind::recall, parts_.spec.id, question), nullptr);
  }
  seek_earliest_lender(feed);
  return feed.lenders ? feed.lenders->ask_at() : now;
}

void Subscriptions::seek_earliest_lender(Feed& feed) const {
  if (!feed.place.seeking || !feed.lenders->exhausted() || feed.lenders->earliest() >= parts_.log.first())
    return;
  feed.place.cursor = {feed.lenders->earliest()};
  feed.lenders.reset();
}

void Subscriptions::on_recalled(WorkerAddress from, const Recalled& answer, Duration now) {
  const Recall& question = answer.question;
  const auto found = feeds_.find(question.client);
  if (found == feeds_.end()) return;
  Feed& feed = found->second;
  if (feed.in_step || !feed.lenders || feed.place != question.from ||
      feed.reading.channels() != question.channels)
    return;
  feed.lenders->on_answer(from, answer, now);
  for (const protocol::Message& each : answer.messages) {
    if (feed.covers(each.channel, each.tag, each.after.index))
      feed.unsent.add(each.channel, each.tag, each.payload, each.after);
  }
  feed.place = answer.after;
  seek_earliest_lender(feed);
  if (!feed.unsent.empty()) feed.unsent.send(parts_.network, feed.client, feed.place.cursor, std::nullopt);
}

bool Subscriptions::read_excerpts(Feed& feed, Index least_entries, std::uint64_t& scanned) {
  history::Cursor& cursor = feed.place.cursor;
  const Index from = cursor.index;
  // An excerpt may outlive its entry. One who began there would find the next gone, and begin there again.
  if (feed.place.seeking && from < head_) {
    const auto entry = from >= parts_.log.first() ? parts_.log.read(from) : std::nullopt;
    if (!entry || entry->thin) return false;
  }
  std::uint64_t read = 0;
  std::uint64_t walked = 0;
  for (Index entries_read = 0; cursor.index < head_ && walked < scanned_bytes_per_poll;
       cursor = {cursor.index + 1}) {
    if (read >= (entries_read < least_entries ? shared_bytes_per_poll : scanned_bytes_per_poll)) break;
    const std::uint64_t read_before = read;
    const SeatExcerpts::Excerpt* excerpt = excerpts_.of(cursor.index, read);
    if (excerpt == nullptr) break;
    entries_read += read > read_before ? 1 : 0;
    walked += cache_line_bytes + excerpt->messages.size();
    feed.place.seeking = false;
    std::uint32_t taken = 0;
    for (const SeatExcerpts::Excerpt::Message& each : excerpt->messages) {
      if (!feed.reading.wants(each.channel) || ++taken <= cursor.taken ||
          !feed.covers(each.channel, each.tag, cursor.index))
        continue;
      feed.unsent.add(each.channel, each.tag, excerpt->payload_of(each), {cursor.index, taken});
      feed.last_tag = each.tag.time;
      feed.slowest.add({each.tag.time, excerpt->sealed, parts_.engine.now()});
      walked += cache_line_bytes + each.size;
    }
  }
  scanned += read + walked;
  return cursor.index != from;
}

Reading::Progress Subscriptions::catch_up(Feed& feed, Index least_entries, std::uint64_t& scanned) {
  if (feed.is_of_seat && feed.durable == none && read_excerpts(feed, least_entries, scanned))
    return feed.place.cursor.index < head_ ? Reading::Progress::more : Reading::Progress::waiting;
  // After a failover all are behind at once, and each for itself would never overtake the log.
  const Index from = feed.place.cursor.index;
  std::size_t bytes = 0;
  for (Index index = from; index < head_ && !feed.place.seeking && feed.place.cursor.index == index;
       ++index) {
    if (bytes >= (index - from < least_entries ? shared_bytes_per_poll : scanned_bytes_per_poll)) break;
    bytes += share(index).value_or(0);
  }
  scanned += bytes;
  if (feed.place.cursor.index != from)
    return feed.place.cursor.index < head_ ? Reading::Progress::more : Reading::Progress::waiting;

  std::optional<Index> kept_from;
  if (feed.durable != none) kept_from = tables_.subscribers[feed.durable].index;
  std::vector<protocol::Message> messages;
  const std::uint64_t before = feed.reading.scanned_bytes();
  const Reading::Progress progress =
      feed.reading.collect(parts_.log, head_ - 1, kept_from, feed.place, messages);
  scanned += feed.reading.scanned_bytes() - before;
  for (const protocol::Message& each : messages) {
    if (!feed.covers(each.channel, each.tag, each.after.index)) continue;
    feed.unsent.add(each.channel, each.tag, each.payload, each.after);
    feed.last_tag = each.tag.time;
  }
  return progress;
}

/// A pass cannot stop midway, so it serves each output about twice at most. Other feeds wait for their turn.
std::size_t Subscriptions::most_shared_channels() const {
  return std::max<std::size_t>(2 * readers_.size(), least_shared_channels);
}

/// A durable subscriber's place also moves by other rules, and there are few of those.
void Subscriptions::try_to_get_in_step(Feed& feed) {
  if (feed.durable != none || feed.place != Bookmark{{head_}} || channels_in_step_ >= most_shared_channels())
    return;
  feed.in_step = true;
  channels_in_step_ += feed.reading.channels().size();
  out_of_step_.erase(feed.client);
  if (!std::exchange(feed.awaits_heartbeat, true)) heartbeats_.emplace(feed.speak_at, feed.client);
}

void Subscriptions::fall_out_of_step(Feed& feed) {
  if (!std::exchange(feed.in_step, false)) return;
  feed.place.cursor = {head_};
  channels_in_step_ -= feed.reading.channels().size();
  out_of_step_[feed.client] = &feed;
}

void Subscriptions::all_fall_out_of_step() {
  if (out_of_step_.size() == feeds_.size()) return;
  for (auto& [client, feed] : feeds_) fall_out_of_step(feed);
}

bool Subscriptions::takes_part(Feed& feed, Index index) {
  if (feed.pass == pass_) return true;
  if (!feed.in_step || index != head_) return false;
  if (is_congested(feed.client)) {
    fall_out_of_step(feed);
    return false;
  }
  feed.pass = pass_;
  feed.taken = 0;
  return true;
}

void Subscriptions::advance_head() {
  const Index end = parts_.gate.released() + 1;
  for (std::size_t bytes = 0; head_ < end && bytes < shared_bytes_per_poll;) {
    const std::optional<std::size_t> size = share(head_);
    bytes += size.value_or(0);
    if (!size) all_fall_out_of_step();
    head_ = size ? head_ + 1 : end;
  }
}

void Subscriptions::find_wanted(ByteView batch) {
  wanted_.clear();
  history::scan_batch(batch, [this](const history::Emit& emit) {
    if (!was_read_[emit.channel]) return;
    prefetch(&readers_[emit.channel]);
    wanted_.push_back(emit);
  });
  for (std::size_t position = 0; position < feeds_fetched_ahead; ++position) fetch_readers_of(position);
}

void Subscriptions::fetch_readers_of(std::size_t position) const {
  if (position >= wanted_.size()) return;
  if (const Readers& readers = readers_[wanted_[position].channel]; !readers.empty())
    prefetch_all(readers.front());
}

std::optional<std::size_t> Subscriptions::share(Index index) {
  ++pass_;
  std::size_t channels = index == head_ ? channels_in_step_ : 0;
  bool wanted = index == head_ && out_of_step_.size() < feeds_.size();
  for (const auto& [client, feed] : out_of_step_) {
    if (channels >= most_shared_channels()) break;
    if (feed->place.cursor.index != index || !feed->answered || feed->place.seeking || is_congested(client))
      continue;
    feed->pass = pass_;
    feed->taken = 0;
    wanted = true;
    channels += feed->reading.channels().size();
  }
  const auto entry = wanted && index >= parts_.log.first() ? parts_.log.read(index) : std::nullopt;
  if (!entry || entry->thin) return std::nullopt;
  // Copies count as well, or many subscribers to the same outputs would multiply the work of a poll.
  std::size_t bytes = entry->payload->size();
  find_wanted(*entry->payload);
  ByteView batch = *entry->payload;
  const Time sealed = wanted_.empty() ? Time{} : history::take_header(batch).sealed;
  for (std::size_t position = 0; position < wanted_.size(); ++position) {
    fetch_readers_of(position + feeds_fetched_ahead);
    const history::Emit& emit = wanted_[position];
    for (Feed* const feed : readers_[emit.channel]) {
      if (!takes_part(*feed, index) || ++feed->taken <= feed->place.cursor.taken ||
          !feed->covers(emit.channel, emit.tag, index))
        continue;
      if (feed->unsent.empty()) gathering_.push_back(feed);
      feed->unsent.add(emit.channel, emit.tag, emit.payload, {index, feed->taken});
      feed->last_tag = emit.tag.time;
      feed->slowest.add({emit.tag.time, sealed, parts_.engine.now()});
      bytes += emit.payload.size();
    }
  }
  for (const auto& [client, feed] : out_of_step_) {
    if (feed->pass == pass_) feed->place.cursor = {index + 1};
  }
  return bytes;
}

std::vector<Subscriptions::LastSent> Subscriptions::last_sent() const {
  std::vector<LastSent> all;
  for (const auto& [client, feed] : feeds_) {
    if (feed.last_tag != Time::min() && feed.until == Tag::never())
      all.push_back({feed.tenure != nullptr ? feed.tenure->federate : none, feed.certificate, feed.last_tag,
                     &feed.slowest});
  }
  return all;
}

std::vector<protocol::Reader> Subscriptions::readers_of(std::vector<Channel> channels) const {
  std::vector<protocol::Reader> readers;
  if (channels.empty()) return readers;
  std::ranges::sort(channels);
  for (const auto& [client, feed] : feeds_) {
    const auto read = std::ranges::find_if(
        feed.reading.channels(), [&](Channel each) { return std::ranges::binary_search(channels, each); });
    if (read == feed.reading.channels().end() || feed.until != Tag::never()) continue;
    readers.push_back({feed.tenure != nullptr ? feed.tenure->holder
                       : feed.name.empty()    ? feed.certificate
                                              : feed.name,
                       parts_.spec.channel_name(*read)});
  }
  return readers;
}

std::optional<Tag> Subscriptions::stop_before(Index index) const {
  return stopped_after_ && index > *stopped_after_ ? state_.stop : std::nullopt;
}

void Subscriptions::speak(Feed& feed, Duration now) {
  const std::optional<Tag> at_stop = stop_before(feed.in_step ? head_ : feed.place.cursor.index);
  const bool news = std::exchange(feed.told_of_stop, at_stop) != at_stop;
  if (!news && feed.unsent.empty() && now < feed.speak_at) return;
  feed.unsent.send(parts_.network, feed.client, resume_at(feed), at_stop);
  feed.speak_at = (now + heartbeat) / heartbeat_grid * heartbeat_grid;
}

Duration Subscriptions::send_heartbeats(Duration now) {
  while (!heartbeats_.empty() && heartbeats_.top().first <= now) {
    const auto found = feeds_.find(heartbeats_.top().second);
    heartbeats_.pop();
    if (found == feeds_.end()) continue;
    Feed& feed = found->second;
    if (is_congested(feed.client)) fall_out_of_step(feed);
    feed.awaits_heartbeat = feed.in_step;
    if (!feed.in_step) continue;
    speak(feed, now);
    heartbeats_.emplace(feed.speak_at, feed.client);
  }
  return heartbeats_.empty() ? forever : heartbeats_.top().first;
}

history::Cursor Subscriptions::resume_at(const Feed& feed) const {
  if (feed.in_step) return {head_};
  return feed.place.seeking && borrows(feed) ? protocol::earliest_cursor : feed.place.cursor;
}

bool Subscriptions::is_congested(ClientId client) const {
  return parts_.network.unsent(client) > max_unsent_bytes;
}

Duration Subscriptions::poll(Duration now, std::optional<Index> stopped_after) {
  follow_renumbering();
  bound_feeds_of_past_holders();
  stopped_after_ = stopped_after;
  const Index old_head = head_;
  advance_head();
  // Each is to be told when it has had everything, which it is in its turn.
  if (std::exchange(stop_at_head_, stop_before(head_)) != stop_before(head_)) all_fall_out_of_step();
  Duration wake = take_turns(now, 2 * (head_ - old_head));
  if (durable_places_.advance()) wake = now;
  for (Feed* const feed : gathering_) {
    if (!feed->unsent.empty()) speak(*feed, now);
  }
  gathering_.clear();
  end_feeds_of_past_holders();
  excerpts_.review(now);
  return std::min(wake, send_heartbeats(now));
}

Duration Subscriptions::take_turns(Duration now, Index least_entries) {
  Duration wake = next_turn_ == 0 && head_ > parts_.gate.released() ? forever : now;
  std::uint64_t scanned = 0;
  for (auto next = out_of_step_.lower_bound(std::exchange(next_turn_, 0)); next != out_of_step_.end();) {
    if (scanned >= scanned_bytes_per_poll) {
      next_turn_ = next->first;
      return now;
    }
    Feed& feed = *next++->second;
    const ClientId client = feed.client;
    if (!feed.answered) continue;
    if (is_congested(client)) {
      wake = std::min(wake, now + congestion_retry);
      continue;
    }
    if (!skip_cut(feed, now)) continue;  // Its commit brings a turn.
    skip_quiet_stretch(feed);
    Reading::Progress progress = Reading::Progress::waiting;
    if (borrows(feed)) {
      wake = std::min(wake, borrow(client, feed, now));
    } else {
      progress = catch_up(feed, least_entries, scanned);
    }
    speak(feed, now);
    wake = std::min(wake, progress == Reading::Progress::more ? now : feed.speak_at);
    if (progress == Reading::Progress::lost) {
      refuse_lost(client, feed);
      forget(client);
    } else {
      try_to_get_in_step(feed);
    }
  }
  return wake;
}

void Subscriptions::bound_feeds_of_past_holders() {
  for (const std::uint32_t port : std::exchange(state_.new_tenures, {})) {
    std::erase_if(holders_[port], [this](ClientId client) {
      Feed& feed = feeds_.at(client);
      if (feed.tenure->first == feed.since) return false;
      feed.until = std::exchange(feed.tenure, nullptr)->first;
      end_after_open_entry(client);
      return true;
    });
  }
}

void Subscriptions::end_after_open_entry(ClientId client) {
  past_holders_[client] = parts_.gate.sealed() + (parts_.gate.has_unsealed() ? 1 : 0);
}

void Subscriptions::end_feeds_of_past_holders() {
  for (auto next = past_holders_.begin(); next != past_holders_.end();) {
    const auto [client, last] = *next++;
    if (resume_at(feeds_.at(client)).index <= last) continue;
    refuse_holder(client, "that tenure is over, and that seat has had another holder");
    forget(client);
  }
}

void Subscriptions::refuse_holder(ClientId client, const char* reason) {
  // A deposed leader may not know of the tenure.
  parts_.after_fresh_commit([&network = parts_.network, client, reason] {
    reply(network, client, protocol::Refused{.reason = reason});
  });
}

void Subscriptions::refuse_lost(ClientId client, const Feed& feed) {
  const protocol::Refused refusal{
      .reason =
          "the messages at that cursor are older than the replay window, and are gone; "
          "a durable subscriber would have kept them"};
  if (feed.durable == none) return reply(parts_.network, client, refusal);
  // It may rest on an acknowledgement that a later leader does not have. Only a commit shows that there is
  // none.
  parts_.note(history::SubscriberPosition{feed.durable, tables_.acknowledged[feed.durable]});
  parts_.reply_after_commit(client, refusal);
}

bool Subscriptions::sent(Index index) const {
  if (head_ <= index && out_of_step_.size() < feeds_.size()) return false;
  return std::ranges::all_of(out_of_step_, [&](const auto& each) {
    const Feed& feed = *each.second;
    return feed.place.cursor.index > index || is_congested(feed.client) ||
           (borrows(feed) && feed.lenders && feed.lenders->is_stuck());
  });
}

}  // namespace tw::shard
