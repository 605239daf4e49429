#pragma once

// A log on three hosts. Only its bytes and its syncs are real: nothing is repaired, and nobody is elected.

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>

#include "shape.hpp"
#include "socket.hpp"

namespace probe {

class LogFile {
 public:
  /// It is written through first, so that a sync has no metadata to save.
  explicit LogFile(const std::filesystem::path& path)
      : file_(checked(open(path.c_str(), O_WRONLY | O_CREAT, 0600), path.c_str())) {
    std::filesystem::remove(path);
    fcntl(file_, F_SETFL, O_DIRECT);  // A file system in memory may refuse, and has no need of it.
    while (end_ < size) save(sizeof(Block));
  }

  void save(std::size_t bytes) {
    bytes = std::min((bytes + page - 1) / page * page, sizeof(Block));
    if (end_ + bytes > size) end_ = 0;
    end_ += checked(pwrite(file_, block_.get(), bytes, static_cast<off_t>(end_)), "write");
    checked(fdatasync(file_), "sync");
  }

 private:
  static constexpr std::size_t page = 4096;
  static constexpr std::size_t size = std::size_t{64} << 20U;
  struct alignas(page) Block {
    std::array<char, size / 8> bytes;
  };

  int file_;
  std::size_t end_ = 0;
  std::unique_ptr<Block> block_ = std::make_unique<Block>();
};

struct Position {
  std::int64_t entry = 0;  // The last that is whole.
  std::size_t follower = 0;
};

/// The first follower is on the host after the leader's, and the second on the one before it.
inline std::size_t step_to(std::size_t follower, const Shape& shape) {
  return follower == 0 ? 1 : shape.nodes.size() - 1;
}

[[noreturn]] inline void follow(const Shape& shape, std::size_t node, std::size_t follower, LogFile log) {
  const std::size_t leader = (node + step_to(1 - follower, shape)) % shape.nodes.size();
  const sockaddr_in answers = address_of(shape.nodes[leader], answers_port);
  const Socket socket{address_of(shape.nodes[node], followers_ports.at(follower))};
  ask_for_priority();
  for (Position saved{0, follower};;) {
    std::size_t bytes = 0;
    const auto take = [&](const Position& part, const sockaddr_in&, std::size_t size) {
      saved.entry = std::max(saved.entry, part.entry);
      bytes += size;
    };
    socket.drain<Position>(take, MSG_WAITFORONE);
    log.save(bytes);
    socket.send(saved, answers);
  }
}

/// Its thread never ends, so it is never destroyed.
class LeadersLog {
 public:
  LeadersLog(const Shape& shape, std::size_t node, LogFile file)
      : socket_(address_of(shape.nodes[node], answers_port)), file_(std::move(file)) {
    for (std::size_t follower = 0; follower < followers_.size(); ++follower) {
      followers_[follower] = address_of(shape.nodes[(node + step_to(follower, shape)) % shape.nodes.size()],
                                        followers_ports[follower]);
    }
    std::thread{[this] { keep_saving(); }}.detach();
  }

  [[nodiscard]] std::int64_t next() const { return last_ + 1; }

  void append(std::size_t bytes) {
    {
      const std::scoped_lock lock(mutex_);
      unsaved_ += bytes;
      ++last_;
    }
    has_work_.notify_one();
    for (std::size_t size = 0; bytes > 0; bytes -= size) {
      size = std::min(bytes, sizeof part_);
      part_.position.entry = size == bytes ? last_ : last_ - 1;
      for (const sockaddr_in& follower : followers_)
        socket_.send(part_, follower, std::max(size, sizeof(Position)));
    }
  }

  /// The last entry that two of the three disks have synced.
  std::int64_t committed() {
    socket_.drain<Position>([&](const Position& saved, const sockaddr_in&, std::size_t) {
      answered_.at(saved.follower) = std::max(answered_.at(saved.follower), saved.entry);
    });
    std::array all{saved_.load(), answered_[0], answered_[1]};
    std::ranges::sort(all);
    return all[1];
  }

 private:
  struct Part {
    Position position;
    std::array<char, 53'984> filler{};
  };

  [[noreturn]] void keep_saving() {
    ask_for_priority();
    while (true) {
      std::unique_lock lock(mutex_);
      has_work_.wait(lock, [&] { return unsaved_ > 0; });
      const std::size_t bytes = std::exchange(unsaved_, 0);
      const std::int64_t entry = last_;
      lock.unlock();
      file_.save(bytes);
      saved_ = entry;
    }
  }

  Socket socket_;
  LogFile file_;
  std::array<sockaddr_in, 2> followers_{};
  std::array<std::int64_t, 2> answered_{};
  Part part_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::size_t unsaved_ = 0;
  std::int64_t last_ = 0;
  std::atomic<std::int64_t> saved_ = 0;
};

}  // namespace probe
