#pragma once

#include <map>

#include "client/fetch_ahead.hpp"
#include "courier/flat_queue.hpp"
#include "protocol/seat_frames.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::client {

/// What a seat's holder does in each tick: it keeps readings until they are saved, and commands until they
/// are read. It has no thread, lock or clock, and takes no new memory once it is under way.
///
/// An item that has been sent keeps its place in the session for good, though it may lose its payload. So a
/// connection that delivers late does no harm, and a new one need not wait to hear what is saved.
class SeatCore {
 public:
  /// A shard that has confirmed nothing for this long is out of reach or behind, and would get to further
  /// readings only when they are of no use. They wait here instead, where the stale ones are dropped.
  static constexpr Duration longest_wait_for_receipt = std::chrono::milliseconds{200};

  explicit SeatCore(std::size_t window_bytes) : window_bytes_(window_bytes) {}

  [[nodiscard]] bool is_full() const { return items_.size() > window_bytes_; }
  /// It takes no heed of the window. The item has progress or a sign, and a tag only with a payload.
  void add(const protocol::ItemView& item, Duration stale_at);
  /// Keeps only the progress of the stale items that this connection has yet to carry.
  void drop_stale(Duration now);
  /// The seat is gone, and what is not saved counts as dropped.
  void give_up();
  /// How many readings have lost their payload since the last call.
  std::uint64_t take_dropped() { return std::exchange(dropped_, 0); }
  /// Appends a frame of what this connection has yet to carry, if there is any and it may go.
  bool write(Bytes& out, Time tenure, Duration now);
  void on_receipt(std::uint64_t saved);

  /// All that is unsaved is to be sent again.
  void on_connected();
  /// The session has saved that much. Throws ClientError if it cannot be so.
  void on_opened(std::uint64_t saved);
  /// After a change, ports have other numbers, and the next opening tells the places anew. The items of a
  /// port that is not in `renumbered` are left out.
  void move_to(const std::map<std::uint32_t, std::uint32_t>& renumbered, protocol::Cursor start);

  /// Returns whether the frame had a command. Throws DecodeError.
  bool on_commands(ByteView frame);
  void start_at(protocol::Cursor cursor) { cursor_ = cursor_.value_or(cursor); }
  /// Sets the tag and the payload, unless there is no command.
  bool take_command(Received& command);

  /// These start fetching the memory that it has elsewhere.
  void fetch_for_readings() const { prefetch_room(items_, usual_readings_bytes); }
  void fetch_for_commands() const {
    prefetch_start(items_, 2 * usual_readings_bytes);
    prefetch_room(commands_, cache_line_bytes);
  }

  [[nodiscard]] bool was_opened() const { return was_opened_; }
  [[nodiscard]] bool has_unsent() const { return sent_bytes_ < items_.size(); }
  [[nodiscard]] bool is_saved() const { return items_.empty(); }
  [[nodiscard]] std::vector<protocol::Unsaved> unsaved() const;
  [[nodiscard]] std::optional<protocol::Cursor> cursor() const { return cursor_; }
  [[nodiscard]] std::size_t unread_bytes() const { return commands_.size(); }

 private:
  static constexpr std::size_t usual_readings_bytes = 512;

  /// Its payload follows it in `items_`.
  struct Item {
    Tag tag;
    Tag progress;
    Duration stale_at = forever;
    Duration sent_at{};
    std::uint32_t federate = 0;
    std::uint32_t payload_bytes = 0;
    bool has_payload = false;
    std::optional<Sign> sign;

    [[nodiscard]] std::size_t bytes() const { return sizeof(Item) + payload_bytes; }
  };

  [[nodiscard]] Item item_at(std::size_t offset) const;
  /// Of the items from that offset on. `visit` may push some again.
  template <class Visit>
  void visit_and_remove(std::size_t from, Visit visit);
  void push(const Item& item, ByteView payload);

  net::FlatQueue<DenseBytes> items_;
  std::size_t window_bytes_;
  std::uint64_t saved_ = 0;         // The first item has the next place.
  std::uint64_t sent_ = 0;          // The last place that this connection has carried,
  std::size_t sent_bytes_ = 0;      // and where in `items_` that ends.
  std::uint64_t saved_before_ = 0;  // This connection began.
  std::uint64_t ever_sent_ = 0;     // By any connection.
  Duration oldest_sent_at_ = forever;
  Duration first_stale_at_ = forever;  // Of those that this connection has yet to carry.
  std::uint64_t dropped_ = 0;
  bool was_opened_ = false;
  bool is_open_ = false;  // On this connection.
  net::FlatQueue<DenseBytes> commands_;
  std::optional<protocol::Cursor> cursor_;
};

}  // namespace tw::client
