#pragma once

#include <deque>

#include "client/spool/address.hpp"
#include "client/spool/records.hpp"
#include "client/spool/stored.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::client {

/// All that a spool knows. Each change is synced before its call returns, and one that throws is not made. It
/// is for one thread at a time. Times count from the Unix epoch.
class SpoolFile {
 public:
  struct Message {
    std::int64_t number = 0;
    Duration made{};
    std::optional<spooled::Uptime> uptime;
    Bytes payload;
    bool is_damaged = false;
  };

  /// What is to be sent next: some consecutive messages of one era, or a sign-off, or nothing.
  struct Due {
    spooled::Place from;
    std::vector<Message> messages;
    std::optional<Sign> sign_off;
    bool is_all = false;
    spooled::Meaning meaning;
  };

  /// How far a federation has got, and in which of `sessions`.
  struct Answer {
    std::size_t session = 0;
    spooled::Place reach;
  };

  /// Whether the port of the options can take the place of the file's.
  using HasMoved = std::function<bool(const SpoolAddress& from, const spooled::Notes& notes)>;

  /// Throws ClientError if the file is for another type, or for another destination that has not moved.
  SpoolFile(const SpoolOptions& options, const std::optional<RawSpool::Type>& type,
            const HasMoved& has_moved = {});
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile() { end_doubt(); }

  [[nodiscard]] const spooled::Notes& notes() const { return notes_; }
  [[nodiscard]] Sign wanted() const { return head_.wanted; }
  [[nodiscard]] std::int64_t taken() const { return head_.taken.messages; }
  /// A commit has failed, and `due` has yet to undo it.
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }
  [[nodiscard]] std::int64_t unsaved() const;
  /// Oldest first.
  [[nodiscard]] const std::deque<spooled::Session>& sessions() const { return sessions_; }
  /// The latest that has saved anything in this federation, if any has.
  [[nodiscard]] const spooled::Session* last_to_save() const;

  void add(std::span<const Bytes> payloads, Duration made, std::optional<spooled::Uptime> uptime,
           const spooled::Meaning& meaning);
  void want(Sign sign);

  /// Throws ClientError for a federation or a type that the messages are not for.
  void meet(std::uint64_t federation, Duration origin, const Schema& schema, const Facts& facts);
  /// All beyond the answer is due. Returns how many messages the federation lacks that are no longer here.
  std::int64_t settle(const std::optional<Answer>& answer, Duration now);
  Due due();

  void begin(const spooled::Session& session);
  // These are for the latest session.
  void bind_through(std::int64_t message);
  void bind_sign_off(std::int64_t item);
  void note_saved(spooled::Place through, Duration now);

  void set_aside(std::span<const spooled::SetAside> faulty);
  [[nodiscard]] std::string describe(const spooled::SetAside& message) const;
  [[nodiscard]] std::optional<MessageRefused> first_set_aside() const;
  Bytes discard(std::int64_t number);

  /// Drops what was saved before then. Returns the oldest sessions, as far as they are no longer needed.
  std::vector<spooled::Session> prune(Duration saved_before);
  void forget_oldest_session();

 private:
  struct Change {
    spooled::Head head;
    std::optional<spooled::Notes> notes;
    std::function<void()> puts;
    bool keeps_reserve = false;  // It fails rather than take the room that sending needs.
  };

  void require_move(const SpoolOptions& options, const HasMoved& has_moved) const;
  void load();
  void save(Change change);
  /// Writes again each record that a change can overwrite.
  void put_back();
  /// Undoes a commit that failed, and may be on the disk. Returns whether none is left in doubt.
  bool end_doubt() noexcept;
  void save_latest(const spooled::Session& session);
  void add_sign_off(Sign why, bool keeps_reserve);
  /// For a federation that may have gone back to before that sign-off.
  void record_lacking_sign_off();
  void move_saved(spooled::Place through, Duration now);
  /// The file keeps the longest version by which anyone `encodes` its messages.
  void take_shape(spooled::Notes& notes, const Schema& schema, bool encodes) const;
  [[nodiscard]] std::vector<spooled::Era>::const_iterator era_of(std::int64_t message) const;
  [[nodiscard]] bool is_set_aside(std::int64_t number) const;
  /// The one that comes right after the place, if one does.
  [[nodiscard]] std::optional<Sign> sign_off_at(spooled::Place place) const;

  spooled::Notes notes_;
  std::string name_;
  Duration saving_span_;  // What is saved within it is pruned together.
  bool has_own_type_;     // Otherwise the program encodes by the port's.
  spooled::Records records_;
  spooled::Head head_;
  std::deque<spooled::SignOff> sign_offs_;  // Those that are not pruned.
  std::vector<spooled::Era> eras_;
  std::deque<spooled::Session> sessions_;
  std::optional<std::size_t> last_to_save_;
  bool is_in_doubt_ = false;
};

}  // namespace tw::client
