#include "client/spool/file.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/ends.hpp"
#include "base/growth.hpp"

namespace tw::client {
namespace {

using spooled::Shelf;

constexpr std::int64_t record_of_eras = 1;
constexpr std::size_t spool_batch_messages = 1'000;
constexpr std::size_t spool_batch_bytes = std::size_t{1} << 20U;
/// Both copies, in pages that may be half empty.
constexpr std::size_t spool_session_bytes = 600;

}  // namespace

SpoolFile::SpoolFile(const SpoolOptions& options, const std::optional<RawSpool::Type>& type,
                     const HasMoved& has_moved)
    : notes_{.destination = address_text(options)},
      name_(options.file.string()),
      saving_span_(std::max<Duration>(options.keep / 32, std::chrono::seconds{5})),
      has_own_type_(type.has_value()),
      records_(options.file) {
  const std::string destination = notes_.destination;
  if (!records_.is_new()) load();
  spooled::Notes notes = notes_;
  if (notes_.destination != destination) {
    require_move(options, has_moved);
    std::erase(notes.former_destinations, destination);
    notes.former_destinations.push_back(std::exchange(notes.destination, destination));
  }
  if (type) {
    take_shape(notes, type->schema, true);
    notes.of_program = with_short_names(type->facts);
  }
  // Messages from before there were eras go by the first facts that the file has had.
  if (eras_.empty())
    eras_.push_back(
        {.meaning = {notes_.of_program.empty() ? notes.of_program : notes_.of_program, notes_.of_port}});
  if (records_.is_new() || to_bytes(notes) != to_bytes(notes_))
    save({.head = head_, .notes = notes, .keeps_reserve = records_.is_new()});
}

void SpoolFile::require_move(const SpoolOptions& options, const HasMoved& has_moved) const {
  const std::string refusal =
      fmt::format("{} is the spool for {}, not for {}", name_, notes_.destination, address_text(options));
  const std::optional<SpoolAddress> from = address_in(notes_.destination, options.holder);
  if (!from || !has_moved) throw ClientError(refusal);
  try {
    if (has_moved(*from, notes_)) return;
  } catch (const Unavailable& error) {
    throw Unavailable(
        fmt::format("{}. Only the federation can tell whether that is a rename: {}", refusal, error.what()));
  } catch (const ClientError& error) {
    throw ClientError(fmt::format("{}: {}", refusal, error.what()));
  }
  throw ClientError(refusal);
}

void SpoolFile::load() {
  const auto require = [&]<class Record>(Record& record, Shelf shelf, std::int64_t number) {
    std::optional<Record> found = records_.get<Record>(shelf, number);
    if (!found) throw ClientError(name_ + " is damaged beyond repair");
    record = *std::move(found);
  };
  require(head_, Shelf::head, 0);
  require(notes_, Shelf::notes, 0);
  eras_ = records_.get<std::vector<spooled::Era>>(Shelf::notes, record_of_eras).value_or(eras_);
  for (std::int64_t number = head_.pruned.sign_offs; number < head_.taken.sign_offs; ++number)
    require(sign_offs_.emplace_back(), Shelf::sign_offs, number);
  for (std::int64_t number = head_.sessions_forgotten; number < head_.sessions_begun; ++number)
    require(sessions_.emplace_back(), Shelf::sessions, number);
}

void SpoolFile::save(Change change) {
  const std::size_t tenures = change.head.taken.sign_offs - change.head.saved.sign_offs;
  const auto puts = [&] {
    if (is_in_doubt_) put_back();
    if (change.puts) change.puts();
    if (change.notes) {
      records_.put(Shelf::notes, 0, *change.notes);
      records_.put(Shelf::notes, record_of_eras, eras_);
    }
    records_.put(Shelf::head, 0, change.head);
  };
  try {
    records_.commit(
        puts, change.keeps_reserve ? spooled::Records::least_reserve + tenures * spool_session_bytes : 0);
  } catch (const Database::InDoubt& error) {
    is_in_doubt_ = true;
    if (end_doubt()) throw;
    throw ClientError(fmt::format(
        "{}. The call has no effect unless the spool ends before the disk works again. Then it is in doubt, "
        "and the next run's count of messages taken tells",
        error.what()));
  }
  is_in_doubt_ = false;
  head_ = std::move(change.head);
  if (change.notes) notes_ = *std::move(change.notes);
}

void SpoolFile::put_back() {
  records_.put(Shelf::head, 0, head_);
  records_.put(Shelf::notes, 0, notes_);
  records_.put(Shelf::notes, record_of_eras, eras_);
  if (!sessions_.empty()) records_.put(Shelf::sessions, head_.sessions_begun - 1, sessions_.back());
}

bool SpoolFile::end_doubt() noexcept {
  if (!is_in_doubt_) return true;
  try {
    records_.commit([&] { put_back(); });
  } catch (const std::exception&) {
    return false;
  }
  is_in_doubt_ = false;
  return true;
}

void SpoolFile::take_shape(spooled::Notes& notes, const Schema& schema, bool encodes) const {
  if (!notes.schema) notes.schema = schema;
  if (!are_versions(*notes.schema, schema)) {
    throw ClientError(
        fmt::format("{} is a spool of {}, which does not have the shape of {}. Another type "
                    "needs another file",
                    name_, notes.schema->name, schema.name));
  }
  if (encodes && is_longer(schema, *notes.schema)) notes.schema = schema;
}

std::vector<spooled::Era>::const_iterator SpoolFile::era_of(std::int64_t message) const {
  return std::ranges::upper_bound(eras_.begin() + 1, eras_.end(), message, {}, &spooled::Era::first) - 1;
}

std::int64_t SpoolFile::unsaved() const {
  const auto is_ahead = [&](const spooled::SetAside& each) { return each.number > head_.saved.messages; };
  return taken() - head_.saved.messages - std::ranges::count_if(notes_.set_aside, is_ahead);
}

const spooled::Session* SpoolFile::last_to_save() const {
  return last_to_save_ ? &sessions_[*last_to_save_] : nullptr;
}

void SpoolFile::add(std::span<const Bytes> payloads, Duration made, std::optional<spooled::Uptime> uptime,
                    const spooled::Meaning& meaning) {
  if (payloads.empty()) return;
  Change change{.head = head_, .keeps_reserve = true};
  change.head.wanted = Sign::on;
  change.head.lacks_sign_off = false;
  change.head.taken.messages += std::ssize(payloads);
  std::vector<spooled::Era> eras;
  // A program that gives names and bare numbers by turns must not begin an era with each message.
  const bool alternates = eras_.size() > 1 && eras_[eras_.size() - 2].meaning == meaning &&
                          eras_.back().meaning == spooled::Meaning{.presumed = meaning.presumed};
  if (eras_.back().meaning != meaning && !alternates) {
    eras.assign(era_of(head_.pruned.messages), era_of(taken()) + 1);
    eras.push_back({taken() + 1, meaning});
  }
  change.puts = [&] {
    if (!eras.empty()) records_.put(Shelf::notes, record_of_eras, eras);
    for (std::int64_t each = 0; each < std::ssize(payloads); ++each) {
      spooled::Message message{made + Duration{each}, uptime, payloads[each]};
      if (message.uptime) message.uptime->since_boot += Duration{each};
      records_.put(Shelf::messages, taken() + 1 + each, message);
    }
  };
  save(std::move(change));
  if (!eras.empty()) eras_ = std::move(eras);
}

void SpoolFile::want(Sign sign) {
  if (sign == head_.wanted && !head_.lacks_sign_off) {
    if (is_in_doubt_) save({head_});
  } else if (sign == Sign::on) {
    spooled::Head head = head_;
    head.wanted = sign;
    head.lacks_sign_off = false;
    save({head});
  } else {
    // The reserve has room for one after the last message, so that a vehicle with a full disk can park.
    add_sign_off(
        sign, head_.saved < head_.taken && !sign_offs_.empty() && sign_offs_.back().after_message == taken());
  }
}

void SpoolFile::add_sign_off(Sign why, bool keeps_reserve) {
  const spooled::SignOff sign_off{taken(), why};
  Change change{.head = head_, .keeps_reserve = keeps_reserve};
  change.head.wanted = why;
  change.head.lacks_sign_off = false;
  ++change.head.taken.sign_offs;
  change.puts = [&] { records_.put(Shelf::sign_offs, head_.taken.sign_offs, sign_off); };
  save(std::move(change));
  sign_offs_.push_back(sign_off);
}

void SpoolFile::record_lacking_sign_off() {
  if (head_.lacks_sign_off) add_sign_off(head_.wanted, false);
}

void SpoolFile::meet(std::uint64_t federation, Duration origin, const Schema& schema, const Facts& facts) {
  spooled::Notes notes = notes_;
  if (!notes.federations.empty() && origin != notes.origin)
    throw ClientError(name_ + " is the spool for another federation");
  take_shape(notes, schema, !has_own_type_);
  if (notes.of_port.empty()) eras_.front().meaning.presumed = facts;
  notes.of_port = facts;
  if (notes.federations.empty() || federation != notes.federations.back()) {
    // Both would go on, and bill the same messages.
    if (std::ranges::count(notes.federations, federation) > 0)
      throw ClientError(name_ + " has since been sent to a federation that was restored from this one");
    notes.origin = origin;
    notes.federations.push_back(federation);
    record_lacking_sign_off();
  }
  if (to_bytes(notes) != to_bytes(notes_)) save({head_, notes});
}

std::int64_t SpoolFile::settle(const std::optional<Answer>& answer, Duration now) {
  // Without an answer, all before the sessions that are left may be there or not.
  spooled::Place reach = head_.pruned;
  for (const spooled::Session& session : sessions_) reach = std::min(reach, session.from);
  if (answer) reach = answer->reach;
  if (reach < head_.saved) record_lacking_sign_off();
  move_saved(std::max(reach, head_.pruned), now);
  last_to_save_ = answer ? std::optional{answer->session} : std::nullopt;
  return head_.saved.messages - reach.messages;
}

bool SpoolFile::is_set_aside(std::int64_t number) const {
  return std::ranges::binary_search(notes_.set_aside, number, {}, &spooled::SetAside::number);
}

std::optional<Sign> SpoolFile::sign_off_at(spooled::Place place) const {
  if (place.sign_offs == head_.taken.sign_offs) return std::nullopt;
  const spooled::SignOff& next = sign_offs_.at(place.sign_offs - head_.pruned.sign_offs);
  return next.after_message == place.messages ? std::optional{next.why} : std::nullopt;
}

SpoolFile::Due SpoolFile::due() {
  end_doubt();
  spooled::Place to = head_.saved;
  const auto is_at_message = [&] { return to.messages < taken() && !sign_off_at(to); };
  while (is_at_message() && is_set_aside(to.messages + 1)) ++to.messages;
  const auto era = era_of(to.messages + 1);
  Due due{.from = to, .sign_off = sign_off_at(to), .meaning = era->meaning};
  for (std::size_t bytes = 0; is_at_message() && !is_set_aside(to.messages + 1) &&
                              era_of(to.messages + 1) == era && bytes < spool_batch_bytes &&
                              due.messages.size() < spool_batch_messages;) {
    std::optional<spooled::Message> found = records_.get<spooled::Message>(Shelf::messages, ++to.messages);
    due.messages.push_back(found ? Message{to.messages, found->made, found->uptime, std::move(found->payload)}
                                 : Message{.number = to.messages, .is_damaged = true});
    bytes += due.messages.back().payload.size();
  }
  if (due.sign_off) ++to.sign_offs;
  due.is_all = to == head_.taken && !(due.sign_off && head_.wanted == Sign::on);
  return due;
}

void SpoolFile::begin(const spooled::Session& session) {
  Change change{.head = head_, .puts = [&] { records_.put(Shelf::sessions, head_.sessions_begun, session); }};
  ++change.head.sessions_begun;
  save(std::move(change));
  sessions_.push_back(session);
}

void SpoolFile::save_latest(const spooled::Session& session) {
  save({.head = head_, .puts = [&] { records_.put(Shelf::sessions, head_.sessions_begun - 1, session); }});
  sessions_.back() = session;
}

void SpoolFile::bind_through(std::int64_t message) {
  spooled::Session session = sessions_.back();
  session.bound = std::max(session.bound, message - session.from.messages);
  save_latest(session);
}

void SpoolFile::bind_sign_off(std::int64_t item) {
  spooled::Session session = sessions_.back();
  session.sign_off_item = item;
  save_latest(session);
}

void SpoolFile::note_saved(spooled::Place through, Duration now) {
  move_saved(through, now);
  last_to_save_ = sessions_.size() - 1;
}

void SpoolFile::move_saved(spooled::Place through, Duration now) {
  if (through == head_.saved) return;
  spooled::Head head = head_;
  head.saved = through;
  std::erase_if(head.savings, [&](const spooled::Saving& saving) {
    return saving.through >= through || saving.by / saving_span_ >= now / saving_span_;
  });
  head.savings.push_back({through, now});
  save({head});
}

void SpoolFile::set_aside(std::span<const spooled::SetAside> faulty) {
  spooled::Notes notes = notes_;
  notes.set_aside.insert(notes.set_aside.end(), faulty.begin(), faulty.end());
  std::ranges::sort(notes.set_aside, {}, &spooled::SetAside::number);
  save({head_, notes});
}

std::string SpoolFile::describe(const spooled::SetAside& message) const {
  std::string why = "the disk has damaged it";
  if (message.fault == spooled::Fault::other_type)
    why = "it is not a " + notes_.schema.value_or(Schema{}).name;
  if (message.fault == spooled::Fault::key_twice) why = "it has one key twice";
  if (message.fault == spooled::Fault::other_meaning)
    why = "the port has other units or enumerators by now, and might read it otherwise";
  return fmt::format("message {} of {} is set aside: {}", message.number, name_, why);
}

std::optional<MessageRefused> SpoolFile::first_set_aside() const {
  for (const spooled::SetAside& each : notes_.set_aside) {
    if (each.fault != spooled::Fault::discarded) return MessageRefused(each.number, describe(each));
  }
  return std::nullopt;
}

Bytes SpoolFile::discard(std::int64_t number) {
  spooled::Notes notes = notes_;
  const auto found = std::ranges::find(notes.set_aside, number, &spooled::SetAside::number);
  if (found == notes.set_aside.end() || found->fault == spooled::Fault::discarded)
    throw ClientError(fmt::format("{} has not set a message {} aside", name_, number));
  found->fault = spooled::Fault::discarded;
  Bytes payload = records_.remains_of_message(number);
  spooled::Message empty;
  if (payload.size() > sizeof empty.made && payload[sizeof empty.made] == 1) empty.uptime.emplace();
  const auto before_payload = std::ssize(to_bytes(empty));
  payload.erase(payload.begin(), payload.begin() + std::min(before_payload, std::ssize(payload)));
  save({head_, notes});
  return payload;
}

std::vector<spooled::Session> SpoolFile::prune(Duration saved_before) {
  spooled::Head head = head_;
  for (; !head.savings.empty() && head.savings.front().by < saved_before;
       head.savings.erase(head.savings.begin())) {
    // A sign-off stays until more is pruned, since a federation that lacked it would wait for ever.
    const spooled::Place through = head.savings.front().through;
    const spooled::Place before{through.messages, through.sign_offs - 1};
    head.pruned = through.sign_offs > head.pruned.sign_offs && sign_off_at(before) ? before : through;
  }
  if (head.savings.size() != head_.savings.size()) {
    const std::int64_t sign_offs = head.pruned.sign_offs - head_.pruned.sign_offs;
    spooled::Notes notes = notes_;
    std::erase_if(notes.set_aside, [&](const spooled::SetAside& each) {
      return each.fault == spooled::Fault::discarded && each.number <= head.pruned.messages;
    });
    save({head, notes});
    sign_offs_.erase(sign_offs_.begin(), sign_offs_.begin() + sign_offs);
  }

  std::int64_t first = 1;
  for (const spooled::SetAside& kept : notes_.set_aside) {
    if (kept.number > head_.pruned.messages) break;
    records_.erase(Shelf::messages, std::exchange(first, kept.number + 1), kept.number - 1);
  }
  records_.erase(Shelf::messages, first, head_.pruned.messages);
  records_.erase(Shelf::sign_offs, 0, head_.pruned.sign_offs - 1);
  records_.erase(Shelf::sessions, 0, head_.sessions_forgotten - 1);

  // The last to save stays, since only its count can show that the federation has gone back.
  const spooled::Place expired = head_.savings.empty() ? head_.saved : head_.pruned;
  std::vector<spooled::Session> needless;
  while (needless.size() < last_to_save_.value_or(0) && sessions_[needless.size()].end() <= expired)
    needless.push_back(sessions_[needless.size()]);
  return needless;
}

void SpoolFile::forget_oldest_session() {
  spooled::Head head = head_;
  ++head.sessions_forgotten;
  save({head});
  sessions_.pop_front();
  if (last_to_save_) --*last_to_save_;
}

}  // namespace tw::client
