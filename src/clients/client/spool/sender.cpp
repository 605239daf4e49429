#include "client/spool/sender.hpp"

#include <fmt/core.h>

#include "base/random.hpp"
#include "client/alarm.hpp"
#include "client/spool/first_tag.hpp"
#include "module/conform.hpp"
#include "os/system_clock.hpp"
#include "protocol/client_messages.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_pause_of_spool = 50ms;
constexpr Duration longest_pause_of_spool = 2s;
constexpr Duration between_prunings = 1min;
/// A correction is this much longer.
constexpr std::size_t longest_spooled = max_payload_bytes - sizeof(Time);

SpoolOptions checked(SpoolOptions options) {
  if (options.keep < 0s || options.progress_every < 1ms || options.progress_every > 24h)
    throw ClientError("a spool's keep cannot be negative, and its progress_every is from 1ms to 24h");
  return options;
}

}  // namespace

SpoolSender::SpoolSender(SpoolOptions options, const std::optional<Schema>& schema)
    : options_(checked(std::move(options))), file_(options_, schema) {}

Duration SpoolSender::wall_time() const {
  return destination_ ? destination_->identity().origin + destination_->now() : os::wall_time();
}

std::uint64_t SpoolSender::add(std::span<const Bytes> payloads) {
  const std::scoped_lock lock(mutex_);
  const std::optional<Schema>& type = file_.head().schema;
  for (const Bytes& payload : payloads) {
    if (payload.size() > longest_spooled) {
      throw ClientError(fmt::format("a payload of {} bytes is over a spool's limit of {}", payload.size(),
                                    longest_spooled));
    }
    if (type && !module::conforms(*type, payload))
      throw ClientError(fmt::format("{} takes a {}, and this is not one", options_.port, type->name));
  }
  // The clock is read under the lock, so no progress is declared past a message that is being added.
  file_.add(payloads, wall_time());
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

Schema SpoolSender::schema(Duration timeout) {
  std::unique_lock lock(mutex_);
  wait_until(lock, timeout, [&] { return file_.head().schema.has_value(); });
  return file_.head().schema.value();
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
    file_.meet(identity.federation, identity.origin, identity.schema);
    destination_.swap(destination);
    changed_.notify_all();
  }
  settle_all();
  prune();
}

void SpoolSender::settle_all() {
  // Nodes whose folders were all put back from copies are still the same federation.
  for (const SpoolFile::Session& session : locked(&SpoolFile::latest_saved)) {
    if (destination_->final_count(session) < session.saved) locked(&SpoolFile::note_rollback);
  }
  for (const SpoolFile::Session& session : locked(&SpoolFile::unsettled)) settle(session);
  has_parked_ = false;
}

void SpoolSender::settle(const SpoolFile::Session& session) {
  const std::int64_t count = session.bound == 0 ? 0 : destination_->final_count(session);
  if (count > session.bound) {
    throw ClientError(
        fmt::format("the federation has more of its messages than {} has sent, so that is an old copy of a "
                    "spool. Sending from it could repeat them",
                    options_.file.string()));
  }
  if (const std::int64_t lost = locked(&SpoolFile::settle, session, count, wall_time()); lost > 0) {
    report(fmt::format("the restored federation lacks {} messages that {} no longer keeps", lost,
                       options_.file.string()));
  }
}

void SpoolSender::prune() {
  const Duration now = wall_time();
  for (const SpoolFile::Session& session : locked(&SpoolFile::prune, now - options_.keep)) {
    destination_->forget(session);
    locked(&SpoolFile::forget, session);
  }
  prune_at_ = now + between_prunings;
}

SpoolFile::Session SpoolSender::begin_session() {
  SpoolFile::Session session{
      fmt::format("{}{:016x}{:016x}", protocol::spool_prefix, random_number(), random_number())};
  session.generation = destination_->identity().generation;
  locked(&SpoolFile::begin, session);
  destination_->begin(session.name);
  return session;
}

bool SpoolSender::work() {
  // A restored federation may be waiting for a spool that has parked since its backup.
  destination_->require_welcome();
  std::unique_lock lock(mutex_);
  std::vector<SpoolFile::Message> messages = file_.unbound();
  const bool is_all = messages.empty() || messages.back().number == file_.taken();
  const Time now = destination_->now();
  const Sign wanted = file_.head().wanted;
  const bool may_be_signed_on = file_.head().may_be_signed_on;
  const std::uint64_t asked = asked_;
  lock.unlock();

  if (!shift_ && (wanted == Sign::on || !messages.empty())) {
    if (has_parked_) settle_all();
    SpoolFile::Session session = begin_session();
    SpoolDestination::Tenure tenure = destination_->sign_on();
    session.port = tenure.port;
    shift_ = {std::move(session), std::move(tenure)};
    return true;
  }
  if (shift_ && !messages.empty()) {
    send(*shift_, std::move(messages), now);
  } else if (shift_ && wanted == Sign::on && destination_->identity().client_tags &&
             Tag{now} > shift_->tenure.first) {
    const Outgoing silence{.progress = shift_->tenure.first = Tag{now}};
    destination_->send({&silence, 1});
  }
  if (is_all && wanted != Sign::on && may_be_signed_on) sign_off(wanted);
  if (wall_time() >= prune_at_) prune();

  pause_ = {};
  lock.lock();
  if (is_all) done_ = asked;
  ++progress_;
  trouble_.clear();
  changed_.notify_all();
  return !is_all;
}

std::optional<std::string> SpoolSender::fault_in(const SpoolFile::Message& message,
                                                 const Shift& shift) const {
  const Schema& type = destination_->identity().schema;
  if (message.is_damaged) return "the disk has damaged it";
  if (!module::conforms(type, message.payload)) return "it is not a " + type.name;
  if (module::repeats_a_key(type, shift.tenure.dicts, message.payload)) return "it has one key twice";
  return std::nullopt;
}

void SpoolSender::send(Shift& shift, std::vector<SpoolFile::Message> messages, Time now) {
  // The shard would refuse such a one in every session, and all after it with it.
  std::erase_if(messages, [&](const SpoolFile::Message& message) {
    const std::optional<std::string> fault = fault_in(message, shift);
    if (!fault) return false;
    locked(&SpoolFile::set_aside, message.number, *fault);
    report(fmt::format("message {} of {} is set aside: {}", message.number, options_.file.string(), *fault));
    return true;
  });
  const SpoolDestination::Identity& port = destination_->identity();
  const bool can_correct = has_first_tag(port.schema);
  std::vector<Outgoing> items;
  for (SpoolFile::Message& message : messages) {
    const Time made = message.made - port.origin;
    std::optional<Tag> tag;
    if (port.client_tags) {
      // Before its first connection the spool had only this host's clock, which may have been ahead.
      tag = std::max(Tag{std::min(made, now)}, shift.tenure.first);
      shift.tenure.first = Tag{tag->time + 1ns};
    }
    if (can_correct && (!tag || tag->time != made)) set_first_tag(port.schema, message.payload, made);
    items.push_back({.payload = message.payload, .tag = tag});
  }
  locked(&SpoolFile::bind, shift.session, messages);
  destination_->send(items);
  locked(&SpoolFile::note_saved, shift.session, wall_time());
}

void SpoolSender::sign_off(Sign why) {
  const SpoolFile::Session session = shift_ ? shift_->session : begin_session();
  shift_.reset();
  destination_->sign_off(why);
  has_parked_ = true;
  locked(&SpoolFile::note_signed_off);
  locked(&SpoolFile::settle, session, session.saved, wall_time());
}

void SpoolSender::rest(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, shift_ ? options_.progress_every : longest_pause_of_spool,
                    [&] { return done_ != asked_; });
}

void SpoolSender::fail(const std::string& trouble, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  done_ = 0;
  const bool is_news = std::exchange(trouble_, trouble) != trouble;
  lock.unlock();
  if (is_news) report(trouble);
  pause_ = std::clamp(2 * pause_, first_pause_of_spool, longest_pause_of_spool);
  // A fleet that failed together does not come back together.
  const Duration jitter{random_number() % pause_.count()};
  lock.lock();
  changed_.wait_for(lock, stop, pause_ / 2 + jitter, [] { return false; });
}

}  // namespace tw::client
