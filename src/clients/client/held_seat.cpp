#include "client/held_seat.hpp"

#include <fmt/core.h>

#include "base/overloaded.hpp"
#include "client/publisher.hpp"
#include "client/shared_releases.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration farewell = 1s;
constexpr Duration after_temporary_refusal = 100ms;
/// The difference leaves time to repair a lost promise.
constexpr Duration silence_promised = 100ms;
constexpr Duration between_promises = 40ms;
constexpr Duration until_reminder = 200us;
constexpr Duration between_reviews = 250ms;
/// Sooner than a review or the link's own ping, so that both go with a tick's readings.
constexpr Duration between_reports = 220ms;
/// A vehicle stands until its zone has it in its picture, and that is no fault for so long.
constexpr Duration time_to_get_under_way = 1s;
constexpr std::size_t most_unread_bytes = std::size_t{4} << 20U;

std::exception_ptr error_of(const std::string& cause) { return std::make_exception_ptr(ClientError(cause)); }

}  // namespace

HeldSeat::HeldSeat(std::shared_ptr<Hub> hub, SeatsInCommon& common, std::string pool)
    : thread_(hub->thread()),
      common_(common),
      core_(common.options.window_bytes),
      on_arrival_(common.options.on_arrival),
      tally_(common.options.schedule),
      origin_(hub->topology().origin),
      hub_(std::move(hub)),
      pool_(std::move(pool)),
      session_(unique_session_name()) {}

std::unique_ptr<HeldSeat> HeldSeat::take(std::shared_ptr<Hub> hub, SeatsInCommon& common, std::string pool) {
  std::unique_ptr<HeldSeat> seat{new HeldSeat(std::move(hub), common, std::move(pool))};
  Hub& first = *seat->hub_;
  if (!common.options.timed_for.empty())
    seat->releases_ = SharedReleases::of(first, common.options.timed_for);
  first.run([&] { seat->connect(shard_of_pool(first.topology().shards, seat->pool_)); });
  std::unique_lock lock = seat->enter();
  seat->wait(lock, [&] { return seat->taken_.has_value(); });
  lock.unlock();
  Layout layout = seat->look_up(first, seat->source_);
  first.run([&] {
    const std::scoped_lock held(seat->mutex_);
    seat->layout_ = std::move(layout);
    seat->subscribe();
  });
  return seat;
}

HeldSeat::~HeldSeat() {
  std::jthread crossing = hub_->run([&] {
    const std::scoped_lock held(mutex_);
    is_closing_ = true;
    is_closed_ |= !link_ || is_crossing_ || hub_->is_outdated();
    if (!is_closed_) failure_ ? link_->reconnect({}) : link_->send(protocol::CloseSession{});
    return std::move(crossing_);
  });
  crossing = {};
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, farewell, [this] { return is_closed_; });
  lock.unlock();
  hub_->run([&] {
    alive_.reset();
    review_.reset();
    reminder_.reset();
    link_.reset();
  });
  core_.give_up();
  common_.dropped += core_.take_dropped();
}

HeldSeat::Layout HeldSeat::look_up(Hub& hub, Source& source) const {
  const Seat& seat = taken_.value().seat.value();
  const auto find = [&](const TypedBank& bank) {
    const std::string name = seat.name_of(bank.name);
    protocol::Ports found = hub.find_ports(protocol::FindPorts{{name}}, &bank.schema, bank.facts);
    if (found.generation != hub.topology().generation) throw Unavailable("the federation has just changed");
    if (found.ports.size() != 1) throw ClientError(name + " is not one port");
    return found;
  };
  const protocol::Ports commands = find(common_.commands);
  const protocol::PortEntry& output = commands.ports.front();
  source = {output.name, 0, std::make_shared<const Schema>(commands.schemas[output.schema])};
  Layout layout{.shard = output.shard, .commander = output.federate, .channel = output.channel};
  for (const TypedBank& bank : common_.ports) {
    const protocol::PortEntry port = find(bank).ports.front();
    if (port.ingress == protocol::Ingress::no) throw ClientError(port.name + " is not an ingress port");
    if (port.ingress != protocol::Ingress::client_tags)
      throw ClientError(port.name + ": the node stamps this port, so it takes no tag or progress");
    layout.ports.push_back({port.federate, port.stale_after});
  }
  return layout;
}

std::unique_lock<std::mutex> HeldSeat::enter() const {
  thread_.home.require("client");
  return std::unique_lock(mutex_);
}

void HeldSeat::wait(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done) {
  is_awaited_ = true;
  hub_->within_timeout(changed_, lock, [&] { return is_done() || failure_; });
  is_awaited_ = false;
  if (is_done()) return;
  if (failure_) std::rethrow_exception(failure_);
  const std::string refusal = temporary_refusal_;
  lock.unlock();
  throw Unavailable(refusal.empty() ? hub_->run([this] { return link_->trouble(); }) : refusal);
}

void HeldSeat::begin(std::span<const Tag> promised) {
  std::unique_lock lock = enter();
  is_promising_ = false;
  report_at_ = steady_time() + between_reports;
  lock.unlock();
  for (std::size_t port = 0; port < promised.size(); ++port) advance(port, promised[port]);
  flush();
}

void HeldSeat::add_promise(const Port& port, Tag next) {
  core_.add({.federate = port.federate, .progress = next}, later_by(steady_time(), silence_promised));
}

void HeldSeat::advance(std::size_t port, Tag next) {
  const std::unique_lock lock = enter();
  if (failure_) std::rethrow_exception(failure_);
  if (next > first_tag_ && !core_.is_full()) add_promise(layout_.ports.at(port), next);
}

bool HeldSeat::try_add(std::size_t port, ByteView payload, Tag tag, Tag next) {
  if (tag < first_tag_) {
    advance(port, next);
    return true;
  }
  if (payload.size() > max_payload_bytes) {
    throw ClientError(fmt::format("{}: a payload of {} bytes is over the limit of {}",
                                  common_.ports.at(port).name, payload.size(), max_payload_bytes));
  }
  const std::unique_lock lock = enter();
  if (failure_) std::rethrow_exception(failure_);
  if (core_.is_full()) return false;
  const auto [federate, stale_after] = layout_.ports.at(port);
  core_.add({federate, payload, tag, next}, later_by(steady_time(), stale_after));
  return true;
}

void HeldSeat::flush() {
  const std::unique_lock lock = enter();
  if (thread_.is_this_one()) return send_readings();
  if (std::exchange(is_flush_posted_, true)) return;
  boost::asio::post(thread_.io, [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    const std::scoped_lock held(mutex_);
    is_flush_posted_ = false;
    send_readings();
  });
}

bool HeldSeat::next_command(Received& command) {
  const std::unique_lock lock = enter();
  const bool has_one = core_.take_command(command);
  if (!has_one && failure_) std::rethrow_exception(failure_);
  has_news_.store(core_.unread_bytes() > 0 || failure_, std::memory_order_relaxed);
  if (!has_one) return false;
  command.source = &source_;
  if (releases_) {
    const Time now = std::chrono::system_clock::now().time_since_epoch() - origin_;
    releases_->record({layout_.shard, layout_.commander, command.tag.time, now});
  }
  return true;
}

void HeldSeat::remind_soon() {
  if (!on_arrival_) return;
  boost::asio::post(thread_.io, [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    if (!reminder_) reminder_.emplace(thread_.io, on_arrival_);
    reminder_->set(until_reminder);
  });
}

void HeldSeat::count_command(Tag tag, Duration age, bool is_fresh) {
  const std::unique_lock lock = enter();
  if (tag >= first_tag_) tally_.add(tag.time, age, is_fresh);
}

void HeldSeat::begin_sign_off(Sign why) {
  std::unique_lock lock = enter();
  is_promising_ = false;
  if (is_signing_off_) return;
  if (failure_) std::rethrow_exception(failure_);
  is_signing_off_ = true;
  report_at_ = forever;
  core_.add({.federate = layout_.ports.front().federate, .sign = why}, forever);
  lock.unlock();
  flush();
}

void HeldSeat::sign_off(Sign why) {
  begin_sign_off(why);
  std::unique_lock lock = enter();
  wait(lock, [this] { return core_.is_saved(); });
  // A report counts a command that nobody has read as missing.
  is_awaited_ = true;
  const auto has_news = [this] { return has_news_.load(); };
  while (changed_.wait_until(lock, instant_in(common_.options.schedule.deadline), has_news) &&
         core_.unread_bytes() > 0) {
    lock.unlock();
    Received unheeded;
    next_command(unheeded);
    lock.lock();
  }
}

bool HeldSeat::fetch_ahead(unsigned depth) const {
  if (depth == 0) {
    prefetch_between(this, &hub_);
    return true;
  }
  if (!thread_.is_this_one()) return false;
  if (has_news_) return false;
  if (depth > 1) return call_ != nullptr && call_->fetch_ahead(depth - 2);
  core_.fetch_for_readings();
  prefetch(call_);
  return true;
}

bool HeldSeat::fetch_for_arrival(unsigned depth) const {
  if (depth == 0) return fetch_ahead(depth);
  for (const void* const part : woken_) prefetch<3>(part);
  const std::scoped_lock lock(mutex_);
  core_.fetch_for_commands();
  return false;
}

void HeldSeat::connect(ShardId shard) {
  call_ = nullptr;
  link_ = hub_->link_to(shard,
                        {.connected = [this](const protocol::Leadership&) { greet(); },
                         .reply = [this](const protocol::Reply& reply) { on_reply(reply); },
                         .messages = [this](ByteView frame) { on_tick(frame); },
                         .lost = [this] { call_ = nullptr; },
                         .fetch_ahead = [this](unsigned depth) { return fetch_for_arrival(depth); }},
                        Carrier::line);
  review_.emplace(thread_.io, [this] { review(); }).set(between_reviews);
}

/// All goes in one flight, so that a takeover costs no round trip.
void HeldSeat::greet() {
  call_ = link_->leader();
  const std::scoped_lock lock(mutex_);
  if (is_closed_ || (failure_ && !is_closing_)) return;
  core_.on_connected();
  told_clock_.reset();
  is_paused_ = false;
  link_->send(protocol::OpenSession{.name = session_,
                                    .holder = holder_,
                                    .resuming = core_.was_opened(),
                                    .unsaved = core_.unsaved(),
                                    .version = protocol::own_version()});
  if (is_closing_) return link_->send(protocol::CloseSession{});
  if (!taken_) return link_->send(protocol::TakeSeat{pool_, common_.options.holder});
  send_readings();
  subscribe();
}

void HeldSeat::subscribe() {
  if (layout_.ports.empty() || call_ == nullptr) return;
  link_->send(
      protocol::Subscribe{.channels = {layout_.channel},
                          .cursor = core_.cursor(),
                          .ticket = protocol::Ticket{pool_, common_.options.holder, taken_->seat->since},
                          .packed = true});
  call_->set_deadline(common_.options.schedule.deadline);
}

void HeldSeat::send_readings() {
  if (call_ == nullptr || failure_ || is_closing_) return;
  const Duration now = steady_time();
  if (now >= report_at_) report(now);
  // The node asks for readings that are overdue.
  for (Bytes& frame = thread_.scratch; frame.clear(), core_.write(frame, tenure_, now);)
    call_->send_by(frame, is_signing_off_ ? net::as_soon_as_may_be : forever);
  if (const std::uint64_t dropped = core_.take_dropped()) common_.dropped += dropped;
}

void HeldSeat::on_tick(ByteView frame) {
  std::unique_lock lock(mutex_);
  const bool is_receipt = protocol::is_of_kind(frame, protocol::receipt_kind);
  if (is_receipt) core_.on_receipt(protocol::saved_in(frame));
  const bool has_commands = !is_receipt && core_.on_commands(frame);
  if (has_commands) has_news_.store(true, std::memory_order_relaxed);
  if (core_.has_unsent()) send_readings();
  if (core_.unread_bytes() > most_unread_bytes && !std::exchange(is_paused_, true)) call_->pause(true);
  if (is_awaited_) changed_.notify_all();
  lock.unlock();
  if (!has_commands || !on_arrival_) return;
  on_arrival_();
  woken_ = thread_.last_woken;
}

void HeldSeat::on_reply(const protocol::Reply& reply) {
  if (const auto* refused = std::get_if<protocol::Refused>(&reply)) return on_refused(*refused);
  const std::scoped_lock lock(mutex_);
  try {
    std::visit(Overloaded{[&](const protocol::SessionOpened& opened) {
                            core_.on_opened(opened.saved);
                            send_readings();
                            tell_clock();
                          },
                          [&](const protocol::SeatTaken& told) { on_seat(told); },
                          [&](const protocol::Subscribed& subscribed) { core_.start_at(subscribed.cursor); },
                          [&](const protocol::SessionClosed&) {
                            is_closed_ = true;
                            throw ClientError(
                                "the shard no longer has the seat's session: it was closed, or a disk was "
                                "rolled back");
                          },
                          [](const auto&) {}},
               reply);
  } catch (const ClientError&) {
    fail(std::current_exception());
  }
  changed_.notify_all();
}

void HeldSeat::on_seat(const protocol::SeatTaken& told) {
  if (taken_) throw DecodeError("a seat came that was not asked for");
  if (told.is_full) throw PoolFull(told.refusal);
  if (!told.seat) throw ClientError(told.refusal);
  taken_ = told;
  temporary_refusal_.clear();
  tenure_ = told.seat->since.time;
  first_tag_ = told.seat->first_tag;
  promise_silence();
}

// Hanging up also discards the refusals of the frames that were under way behind this one.
void HeldSeat::on_refused(const protocol::Refused& refused) {
  std::unique_lock lock(mutex_);
  if (refused.reason == outdated_client) return begin_to_cross();
  link_->reconnect(refused.temporary ? after_temporary_refusal : Duration{});
  if (!refused.temporary) {
    is_closed_ |= is_closing_ && failure_;
    return fail(error_of(refused.reason));
  }
  temporary_refusal_ = refused.reason;
  lock.unlock();
  hub_->report(refused.reason);
}

void HeldSeat::review() {
  const std::scoped_lock lock(mutex_);
  review_->set(between_reviews);
  if (failure_ || is_closing_) return;
  core_.drop_stale(steady_time());
  common_.dropped += core_.take_dropped();
  if (is_promising_ && taken_) promise_silence();
  if (call_ == nullptr) return;
  if (core_.has_unsent() || steady_time() - between_reviews > report_at_) send_readings();
  if (is_paused_ && core_.unread_bytes() <= most_unread_bytes / 2) call_->pause(is_paused_ = false);
}

/// Nobody waits for the seat while its ports are looked up, or until the program next polls.
void HeldSeat::promise_silence() {
  review_->set(between_promises);
  const Tag until{hub_->clock().now() + silence_promised};
  if (until <= first_tag_) return;
  first_tag_ = until;
  for (const std::uint32_t federate : taken_.value().tagged_ports) add_promise({federate}, until);
  send_readings();
}

/// For `tagwarden fleet`. It speaks only when there is news.
void HeldSeat::tell_clock() {
  const ClockCheck check = hub_->clock().check();
  if (told_clock_ && abs(check.ahead - *told_clock_) <= later_by(check.doubt, 1ms)) return;
  told_clock_ = check.ahead;
  link_->send(protocol::TellClock{check.ahead});
}

/// Only the vehicle knows when its commands arrive.
void HeldSeat::report(Duration now) {
  report_at_ = now + between_reports;
  // In a dead spot they would pile up on the line.
  if (call_->silence() > between_reviews) return;
  const Time time = hub_->clock().now();
  protocol::TellCommands told{tally_.take(time)};
  told.since_last.is_stopped =
      common_.is_stopped && (tally_.has_begun() || time - first_tag_.time > time_to_get_under_way);
  call_->send_by(to_bytes(protocol::Request{told}), forever);
  link_->ping();
  tell_clock();
}

void HeldSeat::fail(const std::exception_ptr& failure) {
  if (!failure_) failure_ = failure;
  has_news_ = true;
  changed_.notify_all();
}

void HeldSeat::begin_to_cross() {
  // A new seat's promises are for ports whose names it may not know.
  if (is_promising_ || is_closing_ || failure_) {
    is_closed_ = true;
    return fail(std::make_exception_ptr(Unavailable("the federation has just changed")));
  }
  if (std::exchange(is_crossing_, true)) return;
  crossing_ = keep_trying(
      [this] {
        hub_->with_current([this](Hub& successor) { cross(successor); });
        return true;
      },
      [this](const std::string& cause) {
        const std::scoped_lock lock(mutex_);
        fail(error_of(cause));
      });
}

void HeldSeat::cross(Hub& successor) {
  const protocol::GenerationEnded change = successor.end_of(hub_->topology().generation, session_);
  Source same;
  const Layout found = look_up(successor, same);
  const std::vector<Index> starts = successor.end_of(successor.topology().generation - 1, {}).next_starts;
  hub_->run([&] {
    const std::scoped_lock lock(mutex_);
    if (is_closing_) return;
    const auto told =
        std::ranges::find(change.sessions, layout_.shard, &protocol::GenerationEnded::Session::shard);
    if (!core_.is_saved()) core_.on_opened(told == change.sessions.end() ? 0 : told->saved);
    std::map<std::uint32_t, std::uint32_t> renumbered;
    for (std::size_t port = 0; port < found.ports.size(); ++port)
      renumbered[layout_.ports[port].federate] = found.ports[port].federate;
    core_.move_to(renumbered, {starts.at(found.shard)});
    layout_ = found;
    releases_.reset();
    hub_.move_to(successor);
    is_crossing_ = false;
    connect(found.shard);
    changed_.notify_all();
  });
}

}  // namespace tw::client
