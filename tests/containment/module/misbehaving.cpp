// A running sum and a printer that fail in the way and at the place that their parameters say, unless the
// module is built as mended.

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <fstream>
#include <future>
#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

namespace {

#ifdef MENDED
constexpr bool mended = true;
#else
constexpr bool mended = false;
#endif

volatile bool always = true;

int recurse(const volatile char* caller) {  // NOLINT(misc-no-recursion)
  std::array<volatile char, 2048> frame{*caller};
  return always ? recurse(frame.data()) + frame[1] : 0;
}

volatile char* forbidden_page() {
  return static_cast<volatile char*>(::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

/// Leaves the node 400 MiB, by a limit that the kernel does not enforce, and takes that many.
void take_memory(std::size_t mebibytes) {
  constexpr std::size_t mebibyte = 1U << 20U;
  const auto page = static_cast<std::size_t>(::getpagesize());
  std::size_t resident = 0;
  std::ifstream{"/proc/self/statm"} >> resident >> resident;
  const rlimit limit{(resident * page) + (400 * mebibyte), RLIM_INFINITY};
  ::setrlimit(RLIMIT_RSS, &limit);
  std::vector<void*> taken;
  // The kernel fills them, so a sanitizer adds nothing of its own.
  for (; taken.size() < mebibytes; std::this_thread::sleep_for(1ms)) {
    taken.push_back(
        ::mmap(nullptr, mebibyte, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
  }
  for (void* each : taken) ::munmap(each, mebibyte);
}

/// A thread that works for whoever asks.
class Pool {
 public:
  Pool() {
    std::thread{[this] {
      while (!has_bad_job_) std::this_thread::sleep_for(1ms);
      std::abort();
    }}.detach();
  }

  static Pool& shared() {
    static auto* const pool = new Pool;
    return *pool;
  }

  void await_bad_job() {
    has_bad_job_ = true;
    while (always) ::pause();
  }

 private:
  std::atomic<bool> has_bad_job_ = false;
};

[[maybe_unused]] const Pool* const early_pool = ::access("early_pool", F_OK) == 0 ? &Pool::shared() : nullptr;

/// As a library's own thread, which no call waits for. It crashes each time that a certain file appears.
void start_background_thread() {
  std::thread{[] {
    while (::unlink("strike") != 0) std::this_thread::sleep_for(1ms);
    std::abort();
  }}.detach();
}

struct Mischief {
  std::string how;
  std::string where;

  void at(std::string_view place) const {
    if (mended || place != where) return;
    if (how == "segfault") *forbidden_page() = 1;
    if (how == "overflow") recurse("");
    if (how == "abort") std::abort();
    if (how == "exit") std::exit(0);
    if (how == "_exit") ::_exit(0);
    if (how == "async") std::async(std::launch::async, [] { *forbidden_page() = 1; }).get();
    if (how == "thread") std::thread{[] { throw std::runtime_error("no lanes"); }}.join();
    if (how == "pool") Pool::shared().await_bad_job();
    if (how == "start_pool") Pool::shared();
    if (how == "background") start_background_thread();
    if (how == "witness" && ::rename("ready", "strike") == 0) {
      while (::access("strike", F_OK) == 0) std::this_thread::sleep_for(1ms);
      std::this_thread::sleep_for(800ms);
    }
    while (how == "hoard_aside") std::async(std::launch::async, take_memory, 600).get();
    while (how == "hoard") take_memory(600);
    if (how == "dawdle") std::this_thread::sleep_for(300ms);
    while (how == "block") ::pause();
    if (how == "spin") {
      while (always) continue;
    }
    while (how == "churn") always = !std::string(100'000, always ? 'x' : 'y').empty();
    if (how == "heap") {
      // This crashes while it holds the allocator's lock, as a program that has damaged its heap does.
      const cookie_io_functions_t crash{
          .write = [](void*, const char*, std::size_t) -> ssize_t { std::abort(); }};
      stderr = ::fopencookie(nullptr, "w", crash);
      std::setvbuf(stderr, nullptr, _IONBF, 0);
      ::malloc_stats();
    }
  }
};

struct Counter : tw::Federate {
  struct State {
    std::uint64_t ticks = 0;
  };
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<std::uint64_t> count{this, "count"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(count).run(
        [](State& state, tw::Writer<std::uint64_t> out) { out.set(++state.ticks); });
  }
};

struct Adder : tw::Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  using Params = Mischief;
  tw::Input<std::uint64_t> count{this, "count"};
  tw::Input<std::uint64_t> gossip{this, "gossip"};
  tw::Output<std::uint64_t> sum{this, "sum"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(count).writes(sum).run([](State& state, const Params& mischief, tw::Event<std::uint64_t> number,
                                       tw::Writer<std::uint64_t> out) {
      out.set(state.sum += *number);
      mischief.at(*number == 60 ? "reaction" : *number == 2 && ::access("cursed", F_OK) == 0 ? "replay" : "");
    });
    react.on_tardy(gossip).run([](const Params& mischief) { mischief.at("tardy"); });
  }
};

struct Printer : tw::Sink {
  using Params = Mischief;
  tw::Input<std::uint64_t> sum{this, "sum"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(sum, [](const tw::Delivery<std::uint64_t>& got) {
      std::printf("sum %ld %lu\n", got.tag.time.count(), *got);
      std::fflush(stdout);
    });
  }
};

struct Bystander : tw::Sink {
  tw::Input<std::uint64_t> count{this, "count"};

  void declare(tw::Deliveries& deliver) const {
    deliver.on(count, [](const tw::Delivery<std::uint64_t>& got) {
      std::printf("beat %lu\n", *got);
      std::fflush(stdout);
    });
  }
};

/// Misbehaves in the calls that the SDK writes for the user.
class Wrapped final : public tw::abi::Instance {
 public:
  Wrapped(std::unique_ptr<tw::abi::Instance> inner, Mischief mischief)
      : inner_(std::move(inner)), mischief_(std::move(mischief)) {
    mischief_.at("constructor");
    if (::access("cursed", F_OK) == 0) mischief_.at("start");
  }

  void react(const tw::abi::Turn& turn, tw::abi::Effects& effects) override { inner_->react(turn, effects); }
  void on_tardy(const tw::abi::TardyEvent& event, tw::abi::Effects& effects) const override {
    inner_->on_tardy(event, effects);
  }
  void save(tw::Bytes& out) const override {
    mischief_.at("save");
    inner_->save(out);
  }
  void load(tw::ByteView state, std::uint32_t version) override {
    if (::access("cursed", F_OK) == 0) mischief_.at("load");
    inner_->load(state, version);
  }
  void deliver(const tw::abi::Delivery& delivery) override {
    if (tw::from_bytes<std::uint64_t>(delivery.payload) == 60 * 61 / 2) mischief_.at("sink");
    inner_->deliver(delivery);
  }

 private:
  std::unique_ptr<tw::abi::Instance> inner_;
  Mischief mischief_;
};

class WrappingType final : public tw::abi::Type {
 public:
  explicit WrappingType(std::shared_ptr<const tw::abi::Type> inner) : inner_(std::move(inner)) {}

  [[nodiscard]] const tw::abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<tw::abi::Instance> create(const tw::abi::Identity& identity) const override {
    return std::make_unique<Wrapped>(inner_->create(identity), tw::from_bytes<Mischief>(identity.params));
  }

 private:
  std::shared_ptr<const tw::abi::Type> inner_;
};

}  // namespace

extern "C" [[gnu::visibility("default")]] std::uint32_t tagwarden_abi_version() { return tw::abi::version; }

extern "C" [[gnu::visibility("default")]] void tagwarden_catalog(tw::abi::Catalog& catalog) {
  catalog = tw::catalog_of<Counter, Bystander>();
  for (auto& type : tw::catalog_of<Adder, Printer>().types)
    catalog.types.push_back(std::make_shared<WrappingType>(type));
}
