#include "client/spool/sender.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "client/alarm.hpp"
#include "client/spool/first_tag.hpp"
#include "client/spool/translation.hpp"
#include "module/conform.hpp"
#include "os/boot.hpp"
#include "os/system_clock.hpp"
#include "protocol/client_messages.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_pause_of_spool = 50ms;
constexpr Duration longest_pause_of_spool = 2s;
constexpr Duration between_tries_to_remind = 5ms;
constexpr Duration between_prunings = 1min;
/// A correction is this much longer.
constexpr std::size_t longest_spooled = max_payload_bytes - sizeof(Time);

SpoolOptions checked(SpoolOptions options) {
  if (options.keep < 0s || options.progress_every < 1ms || options.progress_every > 24h)
    throw ClientError("a spool's keep cannot be negative, and its progress_every is from 1ms to 24h");
  return options;
}

std::uint64_t this_boot() {
  try {
    return os::boot_clock_id("spool");
  } catch (const Error&) {
    return random_number();  // A sandbox hides it, so only this run's readings can be compared.
  }
}

}  // namespace

HostClocks HostClocks::real() { return {this_boot(), boot_time, os::wall_time}; }

SpoolSender::SpoolSender(SpoolOptions options, const std::optional<RawSpool::Type>& type,
                         const SpoolFile::HasMoved& has_moved, HostClocks host)
    : options_(checked(std::move(options))),
      host_(std::move(host)),
      file_(options_, type, has_moved),
      meaning_{type ? file_.notes().of_program : Facts{}, file_.notes().of_port} {}

Duration SpoolSender::wall_time() const {
  return destination_ ? destination_->identity().origin + destination_->now() : host_.wall_time();
}

Duration SpoolSender::time_made(const SpoolFile::Message& message) const {
  if (!message.uptime || message.uptime->boot != host_.boot) return message.made;
  return booted_at_ + message.uptime->since_boot;
}

std::uint64_t SpoolSender::add(std::span<const Bytes> payloads, const Facts& encoded_by) {
  const std::scoped_lock lock(mutex_);
  const std::optional<Schema>& type = file_.notes().schema;
  for (const Bytes& payload : payloads) {
    if (payload.size() > longest_spooled) {
      throw ClientError(fmt::format("a payload of {} bytes is over a spool's limit of {}", payload.size(),
                                    longest_spooled));
    }
    if (type && !module::conforms(*type, payload))
      throw ClientError(fmt::format("{} takes a {}, and this is not one", options_.port, type->name));
  }
  // The clock is read under the lock, so no progress is declared past a message that is being added.
  std::optional<spooled::Uptime> uptime;
  if (!destination_) uptime = {host_.boot, host_.since_boot()};
  file_.add(payloads, wall_time(), uptime,
            {encoded_by.empty() ? meaning_.declared : encoded_by, meaning_.presumed});
  ++asked_;
  changed_.notify_all();
  return file_.taken();
}

void SpoolSender::want(Sign sign) {
  const std::scoped_lock lock(mutex_);
  file_.want(sign);
  ++asked_;
  changed_.notify_all();
}

void SpoolSender::wait_until(std::unique_lock<std::mutex>& lock, Duration timeout,
                             const std::function<bool()>& done) {
  while (!done()) {
    const std::uint64_t before = progress_;
    if (changed_.wait_until(lock, instant_in(timeout), [&] { return progress_ != before || done(); }))
      continue;
    throw Unavailable(fmt::format("{} has {} unsaved messages: {}", options_.file.string(), file_.unsaved(),
                                  trouble_.empty() ? "the federation does not answer" : trouble_));
  }
}

void SpoolSender::flush(Duration timeout) {
  std::unique_lock lock(mutex_);
  wait_until(lock, timeout, [&, asked = asked_] { return done_ >= asked; });
  if (const std::optional<MessageRefused> refused = file_.first_set_aside())
    throw MessageRefused(refused->number, refused->what());
}

std::optional<Schema> SpoolSender::known_schema() {
  const std::scoped_lock lock(mutex_);
  return file_.notes().schema;
}

Schema SpoolSender::schema(Duration timeout) {
  std::unique_lock lock(mutex_);
  wait_until(lock, timeout, [&] { return file_.notes().schema.has_value(); });
  return file_.notes().schema.value();
}

Facts SpoolSender::facts() { return locked(&SpoolFile::notes).of_port; }

std::vector<SpoolAddress> SpoolSender::former_addresses() {
  const std::scoped_lock lock(mutex_);
  std::vector<SpoolAddress> addresses;
  for (const std::string& text : file_.notes().former_destinations)
    addresses.push_back(address_in(text, options_.holder).value());
  return addresses;
}

Bytes SpoolSender::discard(std::uint64_t number) {
  return locked(&SpoolFile::discard, static_cast<std::int64_t>(number));
}

std::uint64_t SpoolSender::taken() { return locked(&SpoolFile::taken); }
std::uint64_t SpoolSender::unsaved() { return locked(&SpoolFile::unsaved); }

void SpoolSender::report(const std::string& trouble) const {
  if (options_.on_trouble) options_.on_trouble(trouble);
}

void SpoolSender::attach(std::shared_ptr<SpoolDestination> destination) {
  shift_.reset();
  {
    const std::scoped_lock lock(mutex_);
    const SpoolDestination::Identity& identity = destination->identity();
    done_ = 0;
    file_.meet(identity.federation, identity.origin, identity.schema, identity.facts);
    if (!destination_) meaning_.presumed = identity.facts;
    destination_.swap(destination);
    const Duration now = wall_time();
    booted_at_ = now - host_.since_boot();
    changed_.notify_all();
  }
  destination.reset();  // Its publisher must not open a session again.
  settle();
  prune();
  has_just_settled_ = true;
}

void SpoolSender::settle(const std::optional<spooled::Count>& of_latest) {
  // Each session went on from where the earlier ones had reached, so the latest that saved anything decides.
  // Only this thread changes the sessions.
  const std::deque<spooled::Session>& sessions = file_.sessions();
  std::optional<SpoolFile::Answer> latest;
  for (std::size_t index = sessions.size(); index-- > 0 && !latest;) {
    const spooled::Session& session = sessions[index];
    const spooled::Count count =
        of_latest && index + 1 == sessions.size() ? *of_latest : destination_->final_count(session);
    if (count.messages > session.bound) {
      throw ClientError(
          fmt::format("the federation has more of its messages than {} has sent, so that is an old copy of a "
                      "spool. Sending from it could repeat them",
                      options_.file.string()));
    }
    if (session.reach(count) != session.from) latest = {index, session.reach(count)};
  }
  std::unique_lock lock(mutex_);
  done_ = 0;
  const std::int64_t lost = file_.settle(latest, wall_time());
  lock.unlock();
  if (std::exchange(lost_, lost) != lost && lost > 0) {
    report(fmt::format("the restored federation lacks {} messages that {} no longer keeps", lost,
                       options_.file.string()));
  }
}

void SpoolSender::prune() {
  const Duration now = wall_time();
  for (const spooled::Session& session : locked(&SpoolFile::prune, now - options_.keep)) {
    destination_->forget(session);
    locked(&SpoolFile::forget_oldest_session);
  }
  prune_at_ = now + between_prunings;
}

void SpoolSender::begin_shift(const SpoolFile::Due& due) {
  const spooled::Session fresh{
      .name = fmt::format("{}{:016x}{:016x}", protocol::spool_prefix, random_number(), random_number()),
      .generation = destination_->identity().generation,
      .from = due.from};
  // Tries that come to nothing share a session, or they would use up the room on the disk and in the shard.
  const std::deque<spooled::Session>& sessions = file_.sessions();
  const bool is_new = due.sign_off || sessions.empty() || !sessions.back().can_stand_for(fresh);
  if (is_new) locked(&SpoolFile::begin, fresh);
  // Folders may have been put back since it last asked. From here on, that would break the session.
  settle(destination_->begin(sessions.back().name));
  if (locked(&SpoolFile::due).from != due.from) return;
  shift_ = {destination_->sign_on(), due.from, is_new};
  if (destination_->identity().client_tags) destination_->run_reminder([this] { return remind(); });
}

bool SpoolSender::work() {
  // A restored federation may be waiting for a spool that has parked since its backup.
  destination_->require_welcome();
  std::unique_lock lock(mutex_);
  const std::uint64_t asked = asked_;
  // Folders that are put back from copies keep the federation's id. That breaks a session, but a spool that
  // has none open must ask.
  const bool must_ask = !shift_ && (done_ != asked || wall_time() >= prune_at_);
  lock.unlock();
  if (!std::exchange(has_just_settled_, false) && must_ask) settle();

  lock.lock();
  SpoolFile::Due due = file_.due();
  const Time now = destination_->now();
  const Sign wanted = file_.wanted();
  lock.unlock();

  if (!shift_ && (wanted == Sign::on || due.sign_off || !due.messages.empty())) {
    if (must_ask) begin_shift(due);  // Otherwise the work has only just come, and it asks first.
    return true;
  }
  if (!shift_) {
    const spooled::Session* const last = file_.last_to_save();
    if (must_ask && last != nullptr) destination_->stay_off(last->name, wanted);
  } else if (shift_->reached != due.from || (due.sign_off && !shift_->is_new_session)) {
    // Its session could not count what comes next. Another takes over the tenure.
    shift_.reset();
    return true;
  } else if (set_aside_faulty(*shift_, due)) {
    return true;
  } else if (due.sign_off) {
    sign_off(*due.sign_off);
  } else if (due.messages.empty()) {
    const Outgoing silence = silence_until(*shift_, now);
    destination_->send({&silence, 1});
  } else {
    send(*shift_, std::move(due.messages), now);
  }
  if (wall_time() >= prune_at_) prune();

  pause_ = {};
  lock.lock();
  if (due.is_all) done_ = asked;
  ++progress_;
  trouble_.clear();
  changed_.notify_all();
  return !due.is_all;
}

void SpoolSender::leave_out_unknown_fields(const Schema& of_port, SpoolFile::Message& message) {
  if (!module::may_be_of_later_version(of_port, message.payload)) return;
  const Schema own = known_schema().value();
  if (!module::conforms(own, message.payload)) return;
  const std::size_t known = module::extent_of(of_port, message.payload).value().bytes;
  const auto is_absent = [](std::uint8_t flag) { return flag == 0; };
  if (std::ranges::all_of(ByteView{message.payload}.subspan(known), is_absent))
    return message.payload.resize(known);
  throw ClientError(
      fmt::format("message {} has the field \"{}\" or a later one, and waits until {} has it too",
                  message.number, own.nodes.at(of_port.nodes.size()).field, options_.port));
}

// The shard would refuse such a one in every session, and all after it with it.
bool SpoolSender::set_aside_faulty(const Shift& shift, SpoolFile::Due& due) {
  if (due.messages.empty()) return false;
  const Schema& type = destination_->identity().schema;
  std::vector<spooled::SetAside> faulty;
  const Translation translation{type, due.meaning, destination_->identity().facts};
  for (SpoolFile::Message& message : due.messages) {
    if (!message.is_damaged) leave_out_unknown_fields(type, message);
    if (message.is_damaged) {
      faulty.push_back({message.number, spooled::Fault::damaged});
    } else if (!module::conforms(type, message.payload)) {
      faulty.push_back({message.number, spooled::Fault::other_type});
    } else if (module::repeats_a_key(type, shift.tenure.dicts, message.payload)) {
      faulty.push_back({message.number, spooled::Fault::key_twice});
    } else if (std::optional<Bytes> translated = translation.of(message.payload)) {
      message.payload = *std::move(translated);
    } else {
      faulty.push_back({message.number, spooled::Fault::other_meaning});
    }
  }
  if (faulty.empty()) return false;
  locked(&SpoolFile::set_aside, faulty);
  for (const spooled::SetAside& each : faulty) report(locked(&SpoolFile::describe, each));
  return true;
}

void SpoolSender::send(Shift& shift, std::vector<SpoolFile::Message> messages, Time now) {
  const SpoolDestination::Identity& port = destination_->identity();
  const bool can_correct = has_first_tag(port.schema);
  std::vector<Outgoing> items;
  for (SpoolFile::Message& message : messages) {
    const Time made = time_made(message) - port.origin;
    std::optional<Tag> tag;
    if (port.client_tags) {
      // In an earlier boot the spool may have had only this host's clock, and that may have been ahead.
      tag = std::max(Tag{std::min(made, now)}, shift.tenure.first);
      shift.tenure.first = Tag{tag->time + 1ns};
    }
    if (can_correct && (!tag || tag->time != made)) set_first_tag(port.schema, message.payload, made);
    items.push_back({.payload = message.payload, .tag = tag});
  }
  shift.reached.messages = messages.back().number;
  locked(&SpoolFile::bind_through, shift.reached.messages);
  destination_->send(items);
  locked(&SpoolFile::note_saved, shift.reached, wall_time());
}

// Even one that promises nothing is refused once the tenure is over, and shows a new leader who is there.
Outgoing SpoolSender::silence_until(Shift& shift, Time now) const {
  Outgoing silence{.progress = Tag{}};
  if (destination_->identity().client_tags && Tag{now} > shift.tenure.first)
    silence.progress = shift.tenure.first = Tag{now};
  return silence;
}

Duration SpoolSender::remind() {
  const std::unique_lock lock(mutex_, std::try_to_lock);  // Its holder may be waiting for the disk.
  if (!lock) return std::min(options_.progress_every, between_tries_to_remind);
  if (!remind_at_) return options_.progress_every;
  if (!shift_) return forever;
  if (const Duration left = *remind_at_ - steady_time(); left > Duration{}) return left;
  const bool is_routine = done_ == asked_ && !file_.is_in_doubt() && wall_time() < prune_at_;
  if (is_routine && destination_->remind(silence_until(*shift_, destination_->now()))) {
    remind_at_ = steady_time() + options_.progress_every;
  } else {
    remind_at_.reset();
    changed_.notify_all();
  }
  return options_.progress_every;
}

void SpoolSender::sign_off(Sign why) {
  shift_.reset();
  locked(&SpoolFile::bind_sign_off, destination_->items_saved() + 1);
  destination_->sign_off(why);
  locked(&SpoolFile::note_saved, file_.sessions().back().end(), wall_time());
}

void SpoolSender::rest(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const bool is_awaited = shift_ && destination_->identity().client_tags;
  remind_at_ = steady_time() + options_.progress_every;
  const auto has_work = [&] { return done_ != asked_ || !remind_at_; };
  is_awaited ? changed_.wait(lock, stop, has_work)
             : changed_.wait_for(lock, stop, longest_pause_of_spool, has_work);
  remind_at_.reset();
}

void SpoolSender::fail(const std::string& trouble, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  done_ = 0;
  const bool is_news = std::exchange(trouble_, trouble) != trouble;
  lock.unlock();
  if (is_news && !trouble.empty()) report(trouble);
  pause_ = std::clamp(2 * pause_, first_pause_of_spool, longest_pause_of_spool);
  // A fleet that failed together does not come back together.
  const Duration jitter{random_number() % pause_.count()};
  lock.lock();
  changed_.wait_for(lock, stop, pause_ / 2 + jitter, [] { return false; });
}

}  // namespace tw::client
