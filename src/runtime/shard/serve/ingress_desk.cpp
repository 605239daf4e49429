#include "shard/serve/ingress_desk.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "base/growth.hpp"
#include "base/prefetch.hpp"
#include "base/text.hpp"
#include "model/member_name.hpp"
#include "module/conform.hpp"
#include "protocol/stored_forms.hpp"
#include "shard/serve/signing.hpp"

namespace tw::shard {
namespace {

/// About 146 years, which leaves room for any delay.
constexpr Time latest_time = forever / 2;
/// A refusal costs its publisher about this long, so no shorter delay is worth one.
constexpr Duration least_stale_delay = std::chrono::milliseconds{100};

constexpr std::size_t most_refusals_at_once = 512;

bool only_keeps_place(const protocol::ItemView& item) {
  return !item.payload && !item.progress && !item.sign;
}

std::string taken_over(const std::string& session) {
  return fmt::format("another client has opened session \"{}\"", session);
}

/// A record that changes nothing, as yet.
history::Session same_as(const history::Session& known) {
  return {.name = known.name,
          .saved = known.saved,
          .holder = known.holder,
          .epoch = known.epoch,
          .birth = known.birth};
}

bool is_superseded(const protocol::OpenSession& request, const history::Session& known) {
  if (known.holder == request.holder) return false;
  return request.resuming || (known.epoch != 0 && request.epoch <= known.epoch);
}

}  // namespace

IngressDesk::IngressDesk(const LeaderParts& parts, order::Engine& engine, Tables& tables)
    : parts_(parts), engine_(engine), tables_(tables) {
  std::vector<Port> of_type;
  for (const abi::TypeInfo& type : parts.spec.types) {
    Port& port = of_type.emplace_back();
    if (type.kind != abi::Kind::ingress) continue;
    port.schema = &types_.longest(of_type.size() - 1);
    port.plain_size = static_cast<std::uint32_t>(module::plain_size(shortest_version(*port.schema)));
    port.dicts = module::dicts_in(*port.schema, parts.spec.planned_facts(of_type.size() - 1));
  }
  for (const FederateSpec& federate : parts.spec.federates) {
    Port& port = ports_.emplace_back(of_type[federate.type]);
    const auto number = static_cast<std::uint32_t>(ports_.size() - 1);
    if (parts.state.pools.seat_of(number) != nullptr) port.tenure = &parts.state.tenures.at(number);
    port.client_tags = federate.ingress.client_tags;
    port.max_ahead = federate.ingress.max_ahead;
    if (port.schema == nullptr) continue;
    const order::Output& output = parts.state.members[number].outputs.front();
    const order::ChannelState& channel = parts.state.channels[output.first_channel];
    port.route = {&output, &channel, channel.readers.data(),
                  channel.readers.empty() ? nullptr : channel.readers.front().input};
  }
  for (const auto& [name, session] : tables.sessions) unresumed_.insert(session.holder);
}

bool IngressDesk::was_first_to_resume(ClientId client) const {
  const auto found = connections_.find(client);
  return found != connections_.end() && found->second.was_first_to_resume;
}

Time IngressDesk::latest_on(std::uint32_t federate) const {
  // The origin may itself be ahead, and clients get ready for it.
  return std::min(later_by(std::max(engine_.now(), Time{}), ports_[federate].max_ahead), latest_time);
}

std::string IngressDesk::too_far_ahead(std::uint32_t federate, Tag tag) const {
  return fmt::format("{} is too far ahead of the node's clock, which reads {}: the max_ahead of {} is {}",
                     to_text(tag), to_text(engine_.now()), parts_.spec.federates[federate].name,
                     to_text(ports_[federate].max_ahead));
}

void IngressDesk::record(const history::Session& session) {
  if (session.closed) evict_holder(session.name);
  parts_.note(session);
  tables_.apply(session);
}

void IngressDesk::record_saved(const history::Session& before, std::uint64_t through,
                               const std::vector<history::PortCount>& ports, Traces traces) {
  if (traces.ids.empty() && traces.sequences.empty() &&
      std::ranges::none_of(ports, [](const auto& port) { return port.digest.has_value(); })) {
    history::Published& more = published_;
    more.session = before.number;
    more.items = static_cast<std::uint32_t>(through - before.saved);
    more.ports.clear();
    for (const history::PortCount& port : ports) {
      more.ports.push_back({port.federate, static_cast<std::uint32_t>(port.messages),
                            static_cast<std::uint32_t>(port.declarations)});
    }
    tables_.apply(more);
    return parts_.note(more);
  }
  history::Session more = same_as(before);
  more.saved = through;
  more.ports = ports;
  tables_.apply(more);
  // The tables have these already.
  more.ids = std::move(traces.ids);
  more.sequences = std::move(traces.sequences);
  parts_.note(more);
}

void IngressDesk::evict_holder(const std::string& session) {
  if (const auto holder = holders_.extract(session)) connections_.at(holder.mapped()).held = nullptr;
}

/// A publisher that crashes leaves its nameless session behind, and nobody else could close it.
bool IngressDesk::forget_an_abandoned_session(const std::string& owner) {
  const std::set<std::string>& names = tables_.shares.fleeting_of(owner);
  const auto abandoned =
      std::ranges::find_if(names, [&](const std::string& name) { return !holders_.contains(name); });
  if (abandoned == names.end()) return false;
  record({.name = *abandoned, .closed = true});
  return true;
}

std::size_t IngressDesk::room_for(const history::Session& session) const {
  const SessionShares::Share room = tables_.shares.room_for(session.owner);
  return room.lasting > 0 || SessionShares::is_lasting(session) ? room.places : 0;
}

// It names no item, since skipping one would not help.
protocol::Refused IngressDesk::out_of_room(const std::string& owner) const {
  const SessionShares::Share held = tables_.shares.held_by(owner);
  return {
      .reason = fmt::format(
          "shard {} already keeps {} named sessions of {}, which use {} ports and shards in all, and that "
          "is as much as it has room for. Close some with the library's close_session(), or publish "
          "without a name",
          parts_.spec.id, held.lasting, owner, held.places)};
}

void IngressDesk::tell_epoch(ClientId client, const protocol::GetEpoch& request) {
  const auto known = tables_.sessions.find(request.name);
  reply(parts_.network, client,
        protocol::Epoch{known == tables_.sessions.end() ? 0 : known->second.epoch, engine_.now()});
}

void IngressDesk::open(ClientId client, const protocol::OpenSession& request,
                       const protocol::Permit& permit) {
  const auto refuse = [&](std::string reason) {
    parts_.reply_after_commit(client, protocol::Refused{.reason = std::move(reason)});
  };
  if (request.name.empty() || request.name.size() > max_name_bytes) {
    return refuse(fmt::format("a session's name has 1 to {} bytes", max_name_bytes));
  }
  const auto& sessions = tables_.sessions;
  auto known = sessions.find(request.name);
  if (known != sessions.end() && is_superseded(request, known->second))
    return refuse(taken_over(request.name));
  // The name has been closed at its home since, and this is what the closer did not get to.
  if (known != sessions.end() && request.birth != 0 && known->second.birth != 0 &&
      known->second.birth != request.birth) {
    record({.name = request.name, .closed = true});
    known = sessions.end();
  }
  // Starting again from 1 could save its messages twice.
  if (request.resuming && known == sessions.end())
    return parts_.reply_after_commit(client, protocol::SessionClosed{});
  const std::uint64_t saved = known == sessions.end() ? 0 : known->second.saved;
  std::uint64_t birth = known == sessions.end() ? 0 : known->second.birth;
  if (birth == 0) birth = request.birth != 0 ? request.birth : request.epoch;
  if (known == sessions.end() && tables_.shares.room_for(permit.holder).fleeting == 0 &&
      !forget_an_abandoned_session(permit.holder)) {
    return refuse(
        fmt::format("shard {} has no room for another publisher of {}", parts_.spec.id, permit.holder));
  }
  forget(client);
  Connection& connection = connections_[client] = {request.name, request.holder};
  connection.was_first_to_resume = unresumed_.erase(request.holder) > 0;
  connection.caller = {.certificate = permit.name,
                       .is_driver = request.name.starts_with(driver_session("")),
                       .version = request.version};
  for (const protocol::Unsaved& port : request.unsaved | std::views::take(ports_.size())) {
    if (!fault_in_port(port.federate, permit_on(port.federate, request.name, permit)))
      connection.unsaved.push_back(port);
  }
  evict_holder(request.name);
  holders_[request.name] = client;
  // A deposed leader could give too low a number, and the client would reuse it. Committing rules that out.
  record({.name = request.name,
          .saved = saved,
          .holder = request.holder,
          .epoch = request.epoch,
          .birth = birth,
          .owner = permit.holder,
          .number = tables_.number_for(request.name)});
  const history::Session& session = sessions.at(request.name);
  connection.held = &session;
  parts_.reply_after_commit(
      client, protocol::SessionOpened{saved, protocol::for_client(session.ports), birth, session.shards,
                                      tables_.sessions_listed, protocol::for_client(session.queues)});
}

void IngressDesk::list_shards(ClientId client, const protocol::ListShards& request) {
  const Connection* connection = connection_of(client);
  if (connection == nullptr) return;
  const history::Session& known = *connection->held;
  if (protocol::is_nameless(known.name))
    return parts_.reply_after_commit(client, protocol::Refused{.reason = "a nameless session has no home"});
  std::set<ShardId> all{known.shards.begin(), known.shards.end()};
  history::Session more = same_as(known);
  for (const ShardId shard : request.shards) {
    if (all.insert(shard).second) more.shards.push_back(shard);
    if (all.size() <= max_shards_listed) continue;
    return parts_.reply_after_commit(
        client,
        protocol::Refused{.reason = fmt::format("a session may use {} shards at most", max_shards_listed)});
  }
  if (more.shards.size() > room_for(known))
    return parts_.reply_after_commit(client, out_of_room(known.owner));
  record(more);
  parts_.reply_after_commit(client, protocol::ShardsListed{request.shards});
}

IngressDesk::Connection* IngressDesk::connection_of(ClientId client) {
  const auto found = connections_.find(client);
  if (found == connections_.end()) {
    parts_.reply_after_commit(client, protocol::Refused{.reason = "this connection has opened no session"});
    return nullptr;
  }
  Connection& connection = found->second;
  if (connection.refused) return nullptr;
  if (connection.held != nullptr) return &connection;
  connection.refused = true;
  // A connection that this same publisher has given up may deliver its opening late.
  const auto known = tables_.sessions.find(connection.session);
  const bool own = known != tables_.sessions.end() && known->second.holder == connection.holder;
  parts_.reply_after_commit(client,
                            protocol::Refused{.temporary = own,
                                              .reason = own ? "an earlier connection has opened the session"
                                                            : taken_over(connection.session)});
  return nullptr;
}

const protocol::Permit& IngressDesk::permit_on(std::uint32_t federate, const std::string& session,
                                               const protocol::Permit& own) const {
  const bool holds =
      parts_.state.pools.seat_of(federate) != nullptr && parts_.state.tenures.at(federate).session == session;
  return holds && !objection_to_holder(federate, own) ? protocol::Permit::unlimited() : own;
}

std::optional<std::string> IngressDesk::objection_to_holder(std::uint32_t port,
                                                            const protocol::Permit& permit) const {
  return permit.objection_to_seat(parts_.spec.federates[port].seat.value().pool, ports_[port].tenure->holder);
}

std::optional<std::string> IngressDesk::fault_in_port(std::uint32_t federate,
                                                      const protocol::Permit& permit) const {
  if (federate >= ports_.size()) return "there is no such port in this shard";
  const FederateSpec& port = parts_.spec.federates[federate];
  if (ports_[federate].schema == nullptr) return fmt::format("{} is not an ingress port", port.name);
  if (!permit.ports.has(federate)) return fmt::format("{} may not publish to {}", permit.holder, port.name);
  return std::nullopt;
}

std::optional<std::string> IngressDesk::fault_in(const protocol::ItemView& item, ClientId client,
                                                 const std::string& session,
                                                 const protocol::Permit& permit) const {
  // The item whose place it keeps may have been refused for the permit.
  if (only_keeps_place(item)) return std::nullopt;
  const bool seated = item.federate < ports_.size() && ports_[item.federate].tenure != nullptr;
  if (auto fault = fault_in_port(item.federate, seated ? protocol::Permit::unlimited() : permit))
    return fault;
  if (auto fault =
          seated ? fault_in_holder(parts_.state, *ports_[item.federate].tenure, item, session) : std::nullopt)
    return fault;
  if (seated && !was_last_heard(item.federate, client)) [[unlikely]] {
    if (auto objection = objection_to_holder(item.federate, permit)) return objection;
  }
  if (item.sign == tw::Sign::on) [[unlikely]] {
    if (auto bar = why_barred(parts_.spec.federates[item.federate].name)) return bar;
  }
  if (item.sign || parts_.state.members[item.federate].vacant) [[unlikely]] {
    // To refuse a saved message would have it sent again as a correction.
    if (item.payload && !item.progress && !item.sign && is_repeat(item)) return std::nullopt;
    return fault_in_signing(parts_.state, item);
  }
  const FederateSpec& port = parts_.spec.federates[item.federate];
  const auto& [schema, plain_size, client_tags, max_ahead, heard_at, heard_from, dicts, tenure, route] =
      ports_[item.federate];
  const bool promises = item.progress && *item.progress != Tag::never() && *item.progress != Tag{};
  if (!client_tags && (item.tag || promises)) {
    return fmt::format("the node stamps the messages of {}, so a client gives no tag or progress", port.name);
  }
  const Tag furthest = std::max(item.tag.value_or(Tag{}), promises ? *item.progress : Tag{});
  if (furthest.time > latest_on(item.federate))
    return too_far_ahead(item.federate, furthest) + ". Tags count from the federation's origin";
  if (!item.payload) return std::nullopt;
  if (item.payload->size() > max_payload_bytes) {
    return fmt::format("the message has {} bytes, and the limit is {}", item.payload->size(),
                       max_payload_bytes);
  }
  if ((plain_size == 0 || item.payload->size() != plain_size) && !module::conforms(*schema, *item.payload))
    return fmt::format("{} takes a {}, and this is not one", port.name, schema->name);
  if (module::repeats_a_key(*schema, dicts, *item.payload))
    return fmt::format("{} takes a {}, and this has one key twice", port.name, schema->name);
  const Tag earliest = engine_.next_ingress_tag(item.federate);
  if (earliest == Tag::never()) return fmt::format("the stream of {} has ended", port.name);
  if (!client_tags) return std::nullopt;
  if (!item.tag) return fmt::format("a message for {} needs a tag", port.name);
  if (*item.tag >= earliest) return std::nullopt;
  const std::string behind =
      fmt::format("tag {} is behind the progress of {}", to_text(*item.tag), port.name);
  if (earliest.time <= latest_on(item.federate))
    return fmt::format("{}, which is {}", behind, to_text(earliest));
  return fmt::format(
      "{}, and its progress {}. If that was a mistake, rename the port with `tagwarden change`", behind,
      too_far_ahead(item.federate, earliest));
}

bool IngressDesk::may_have_unknown_fields(const protocol::ItemView& item) const {
  return item.payload && item.federate < ports_.size() && is_port(item.federate) &&
         module::may_be_of_later_version(*ports_[item.federate].schema, *item.payload);
}

bool IngressDesk::is_stale(const protocol::ItemView& item, Time sent_at) const {
  if (sent_at == forever || !item.payload || item.tag) return false;
  const Duration stale_after = parts_.spec.federates[item.federate].ingress.stale_after;
  return engine_.now() > later_by(sent_at, std::max(stale_after, least_stale_delay));
}

void IngressDesk::tell_further_faults(ClientId client, const protocol::Refused& first, protocol::Items rest,
                                      const std::string& session, const protocol::Permit& permit) {
  protocol::Refusals all{{first}};
  // A sound item, such as a sign-on, may change what its port makes of the next.
  std::set<std::uint32_t> unsettled;
  for (std::size_t later = 1; rest.left() > 0 && all.items.size() < most_refusals_at_once; ++later) {
    const protocol::ItemView item = rest.take();
    if (only_keeps_place(item) || unsettled.contains(item.federate)) continue;
    if (auto fault = may_have_unknown_fields(item) ? std::nullopt : fault_in(item, client, session, permit)) {
      all.items.push_back({first.number + later, false, std::move(*fault)});
    } else {
      unsettled.insert(item.federate);
    }
  }
  if (all.items.size() > 1) parts_.reply_after_commit(client, std::move(all));
}

bool IngressDesk::is_repeat(const protocol::ItemView& item) const {
  if (!item.relayed) return false;
  const auto& [last_stamp, id, pinned_ids, may_be_pinned, sender, numbered] = *item.relayed;
  return id && tables_.known_ids.is_repeat({item.federate, may_be_pinned ? pinned_ids : 0, *id, sender});
}

void IngressDesk::take_in(const protocol::ItemView& item, protocol::Saved& saved, Traces& traces) {
  const Tag tag = item.tag ? *item.tag : engine_.next_ingress_tag(item.federate);
  if (item.relayed) {
    const auto& [last_stamp, id, pinned_ids, may_be_pinned, sender, numbered] = *item.relayed;
    if (is_repeat(item)) {
      ++saved.repeated;
      return;
    }
    if (last_stamp && tag.time > *last_stamp) {
      ++saved.expired;
      return;
    }
    if (id)
      tables_.known_ids.add(
          traces.ids.emplace_back(history::SavedId{item.federate, pinned_ids, *id, sender}));
    if (numbered)
      traces.sequences.push_back(tables_.sequences.count(item.federate, numbered->topic, numbered->number));
  }
  saved.last_tag = tag;
  engine_.publish(item.federate, tag, item.payload.value());
}

// Hundreds of other clients have been served since this one's last frame, so none of this is in the cache.
void IngressDesk::fetch_ahead(ClientId client, protocol::Items items) const {
  boost::container::static_vector<const Port*, 8> ports;
  for (std::size_t left = std::min<std::size_t>(items.left(), ports.capacity()); left > 0; --left) {
    const std::uint32_t federate = items.take().federate;
    if (federate >= ports_.size()) continue;
    prefetch<2>(ports.emplace_back(&ports_[federate]));
    prefetch(&parts_.spec.federates[federate].ingress);
    prefetch<order::Member::hot_lines - 1>(&parts_.state.members[federate]);
  }
  if (const auto found = connections_.find(client); found != connections_.end()) {
    prefetch_all(found->second.held);
    prefetch(found->second.session.data());
  }
  for (const Port* port : ports) {
    prefetch<3>(port->tenure);
    for (const void* link : port->route) prefetch<2>(link);
  }
  for (const Port* port : ports) {
    if (port->tenure != nullptr) prefetch(port->tenure->session.data());
  }
}

void IngressDesk::confirm_after_commit(ClientId client, const protocol::Saved& saved) {
  unconfirmed_.emplace_back(client, saved);
  parts_.after_commit([this] {
    frame_.clear();
    encode(frame_, protocol::Reply{unconfirmed_.front().second});
    parts_.network.send(unconfirmed_.front().first, frame_);
    unconfirmed_.pop_front();
  });
}

void IngressDesk::confirm_readings(ClientId client, std::uint64_t through) {
  if (receipts_.empty() || receipts_.back().turnover != parts_.gate.turnovers())
    parts_.after_unawaited_commit(
        [this, turnover = parts_.gate.turnovers() + 1] { send_receipts(turnover); });
  receipts_.push_back({client, through, parts_.gate.turnovers()});
}

void IngressDesk::send_receipts(std::uint64_t turnover) {
  for (; !receipts_.empty() && receipts_.front().turnover <= turnover; receipts_.pop_front()) {
    // An earlier one is of a batch that was dropped.
    if (receipts_.front().turnover == turnover)
      parts_.network.send(receipts_.front().client, protocol::receipt_frame(receipts_.front().through));
  }
}

void IngressDesk::publish(ClientId client, protocol::Items items, const protocol::Permit& permit,
                          const std::optional<std::string>& no_room) {
  fetch_ahead(client, items);
  Connection* connection = connection_of(client);
  if (connection == nullptr) return;
  const history::Session& before = *connection->held;
  const bool counts_ports = !protocol::is_nameless(before.name);
  const std::uint64_t first_number = items.number();
  const std::size_t count_sent = items.left();
  std::vector<history::PortCount>& ports = counts_;
  ports.clear();
  bool has_sign = false;
  Traces traces;
  const bool has_plenty =
      !counts_ports || (before.saved > 0 && tables_.shares.has_places_for_anyone(count_sent));
  const std::size_t room = has_plenty ? count_sent : room_for(before);
  std::set<std::uint32_t> new_ports;
  const auto overflows = [&](std::uint32_t federate) {
    if (room >= count_sent) return false;
    if (!std::ranges::binary_search(before.ports, federate, {}, &history::PortCount::federate))
      new_ports.insert(federate);
    return new_ports.size() > room;
  };
  protocol::Saved saved{before.saved};
  std::optional<protocol::Refused> refusal;
  while (items.left() > 0 && !refusal) {
    const std::uint64_t number = items.number();
    const protocol::ItemView item = items.take();
    has_sign = has_sign || item.sign;
    if (number > 0 && number <= saved.through) continue;
    if (number != saved.through + 1) {
      refusal = {number, false,
                 fmt::format("the session's next message is number {}, not {}", saved.through + 1, number)};
    } else if (auto fault = fault_in(item, client, connection->session, permit)) {
      const bool waits =
          may_have_unknown_fields(item) && types_.puts_off(before, number, number + items.left());
      refusal = {number, waits, std::move(*fault)};
      if (waits) {
        refusal->reason += ", unless the type has just gained a field";
        excuse_unsaved(*connection, number);
      } else {
        tell_further_faults(client, refusal.value(), items, connection->session, permit);
      }
    } else if (overflows(item.federate)) {
      refusal = out_of_room(before.owner);
    } else if (no_room && item.payload) {
      refusal = {number, true, *no_room};
      engine_.expiry().excuse(item.federate);
      excuse_unsaved(*connection, number);
    } else if (is_stale(item, items.sent_at())) {
      refusal = {number, true,
                 fmt::format("a message for {} was on its way for longer than the port's stale_after",
                             parts_.spec.federates[item.federate].name)};
      excuse_unsaved(*connection, number);
    } else {
      if (item.payload) take_in(item, saved, traces);
      if (item.progress) engine_.promise(item.federate, *item.progress);
      if (item.sign) sign(item.federate, *item.sign, permit);
      if (item.payload || item.progress || item.sign) hear(item.federate, client);
      saved.through = number;
      if (!counts_ports || item.federate >= ports_.size() || ports_[item.federate].schema == nullptr)
        continue;
      if (ports.empty() || ports.back().federate != item.federate) ports.push_back({item.federate});
      history::PortCount count = protocol::count_of(item);
      if (item.mark && ports_[item.federate].tenure != nullptr) [[unlikely]]
        count_tenure(count, item, *ports_[item.federate].tenure);
      ports.back().add(count);
    }
  }
  if (saved.last_tag != Tag{} && items.are_readings())
    connection->caller.readings.add({.tag = saved.last_tag.time, .ended = engine_.now()});
  if (saved.through != before.saved) record_saved(before, saved.through, ports, std::move(traces));
  if (!refusal || saved.through >= first_number) {
    items.are_readings() ? confirm_readings(client, saved.through) : confirm_after_commit(client, saved);
    if (has_sign && items.are_readings()) parts_.after_commit([] {});  // Its holder waits for that receipt.
  }
  if (!refusal) return;
  connection->refused = true;
  parts_.reply_after_commit(client, std::move(*refusal));
}

void IngressDesk::tell_progress(ClientId client, const protocol::GetProgress& request,
                                const protocol::Permit& permit) {
  const Connection* connection = connection_of(client);
  if (connection == nullptr) return;
  if (request.federates.size() > parts_.spec.federates.size())
    return parts_.reply_after_commit(client,
                                     protocol::Refused{.reason = "the shard has fewer ports than that"});
  protocol::PortProgress answer;
  for (const std::uint32_t federate : request.federates) {
    if (auto fault = fault_in_port(federate, permit_on(federate, connection->session, permit)))
      return parts_.reply_after_commit(client, protocol::Refused{.reason = std::move(*fault)});
    answer.tags.push_back(engine_.next_ingress_tag(federate));
    answer.latest.push_back(latest_on(federate));
    answer.dicts.push_back(ports_[federate].dicts);
    answer.known_ids.push_back(tables_.known_ids.count_on(federate, history::sender_of(connection->session)));
    answer.jumped.push_back(protocol::for_client(tables_.sequences.with_jumps_on(federate)));
  }
  const history::Session& known = *connection->held;
  history::Session more = same_as(known);
  more.queues = protocol::as_stored(request.queues);
  if (SessionShares::places_for(more.queues) > room_for(known) + SessionShares::places_for(known.queues))
    return parts_.reply_after_commit(client, out_of_room(known.owner));
  // Only a commit shows that this leader has not been deposed.
  record(more);
  parts_.reply_after_commit(client, std::move(answer));
}

void IngressDesk::take_clock(ClientId client, const protocol::TellClock& told) {
  const auto found = connections_.find(client);
  if (found != connections_.end())
    found->second.caller.clock_ahead = std::clamp(told.ahead, -latest_time, latest_time);
}

void IngressDesk::take_counts(ClientId client, const protocol::CommandCounts& counts) {
  const auto found = connections_.find(client);
  if (found == connections_.end()) return;
  std::optional<CommandWindow>& window = found->second.caller.commands;
  (window ? *window : window.emplace()).add(counts, engine_.now());
}

IngressDesk::Contact IngressDesk::last_contact(std::uint32_t port) const {
  const auto found = connections_.find(ports_[port].client);
  const bool is_there = ports_[port].heard_at != Time::min() && found != connections_.end();
  return {ports_[port].heard_at, is_there ? &found->second.caller : nullptr};
}

void IngressDesk::reply_if_leading(ClientId client, protocol::Reply answer) const {
  parts_.after_fresh_commit(
      [&network = parts_.network, client, answer = std::move(answer)] { reply(network, client, answer); });
}

void IngressDesk::turn_away(ClientId client, std::string reason) {
  std::uint64_t next = 0;
  if (const auto found = connections_.find(client); found != connections_.end()) {
    if (std::exchange(found->second.refused, true)) return;
    const auto session = tables_.sessions.find(found->second.session);
    if (session != tables_.sessions.end()) next = session->second.saved + 1;
    excuse_unsaved(found->second, next);
  }
  parts_.reply_after_commit(client, protocol::Refused{next, true, std::move(reason)});
}

std::span<const protocol::Unsaved> IngressDesk::unsaved_of(ClientId client) const {
  const auto found = connections_.find(client);
  if (found == connections_.end()) return {};
  return found->second.unsaved;
}

void IngressDesk::close(ClientId client) {
  const Connection* connection = connection_of(client);
  if (connection == nullptr) return;
  record({.name = connection->session, .closed = true});
  forget(client);
  parts_.reply_after_commit(client, protocol::SessionClosed{});
}

void IngressDesk::forget(ClientId client) {
  const auto found = connections_.find(client);
  if (found == connections_.end()) return;
  const auto holder = holders_.find(found->second.session);
  if (holder != holders_.end() && holder->second == client) holders_.erase(holder);
  connections_.erase(found);
}

}  // namespace tw::shard
