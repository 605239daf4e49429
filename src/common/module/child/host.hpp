#pragma once

#include <mutex>

#include "module/child/home.hpp"
#include "module/child/process.hpp"

namespace tw::module {

/// Keeps a child for a module's federates or for its sinks, and starts another when it is gone. Any thread
/// may call it.
class Host {
 public:
  /// One thread's use of the child, which keeps all others waiting.
  class Use {
   public:
    explicit Use(Host& host);
    ~Use();
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;

    /// Waits for a child, and returns a number that no other has had. Throws Died or Error.
    std::uint64_t start();
    [[nodiscard]] bool still_has(std::uint64_t child) const;
    /// The result, which lasts until the next request. Throws what the call threw, Died or abi::Overdue.
    ByteView ask(ByteView request);

   private:
    Host& host_;
    bool was_inside_;
  };

  Host(std::shared_ptr<Home> home, bool is_for_sinks) : home_(std::move(home)), is_for_sinks_(is_for_sinks) {}

  /// The module's types, as its first child has them. Throws Died or Error.
  std::vector<LoadedInfo> load();
  /// Every child must have these, since instances name their types by position.
  void expect(const std::vector<LoadedInfo>& types) { types_ = to_bytes(types); }
  /// See module::is_ready.
  bool is_ready();
  /// Ends the child unless it has instances or has lately been asked for. The next use starts another.
  void end_if_unused(std::chrono::seconds lately);

  /// Room in which a Use writes its request.
  Bytes& request() { return request_; }
  std::uint32_t add_instance();
  void remove_instance() { --instances_; }

 private:
  void spawn();
  void finish_loading();
  void end();

  std::shared_ptr<Home> home_;
  bool is_for_sinks_;
  std::atomic<std::uint32_t> instances_ = 0;
  std::atomic<std::uint32_t> instances_ever_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> wanted_at_ = std::chrono::steady_clock::now();
  std::atomic<bool> has_loaded_ = false;
  std::mutex mutex_;  // For the rest.
  Bytes types_;
  std::optional<Process> process_;
  std::uint64_t children_ = 0;
  Bytes request_;
  Bytes answer_;
};

}  // namespace tw::module
