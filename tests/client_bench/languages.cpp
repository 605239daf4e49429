// What a message and a tick cost through the C++ library and through the C interface.
//
//   languages_bench IDENTITY ADDRESS    against: tagwarden up tests/client_bench/languages.toml

#include <fmt/core.h>

#include <thread>

#include "c/description.hpp"
#include "clients/module/books.hpp"
#include "os/system_clock.hpp"
#include "tagwarden/c.h"
#include "tagwarden/client_roamer.hpp"

namespace {

using namespace std::chrono_literals;

constexpr tw::Duration period = 10ms;
constexpr int ticks = 400;

struct CCharge {
  std::int64_t amount;
  bool has_note;
  tw_text note;
};

template <class T>
std::string type_text() {
  return tw::c::description_text({tw::schema_of<T>(), {}});
}

void must(tw_status status) {
  if (status != TW_OK) throw std::runtime_error(tw_error());
}

/// Prints the processor time of all threads, and the rate.
void time_each(std::string_view what, std::size_t bytes, int count, const std::function<void()>& all) {
  const tw::Duration began = tw::boot_time();
  const tw::Duration used = tw::os::read_clock(CLOCK_PROCESS_CPUTIME_ID);
  all();
  const std::chrono::duration<double, std::micro> cost = tw::os::read_clock(CLOCK_PROCESS_CPUTIME_ID) - used;
  const std::chrono::duration<double> took = tw::boot_time() - began;
  fmt::print("| {} | {} | {:.3f} | {:.0f} |\n", what, bytes, cost.count() / count, count / took.count());
}

/// The first second, in which it takes its seat, is not timed.
void time_ticks(std::string_view what, std::size_t bytes, const tw::Client& clock,
                const std::function<void(tw::Time)>& tick) {
  tw::Time next = (clock.now() / period + 1) * period;
  const auto run = [&](int count) {
    for (; count > 0; --count, next += period) {
      std::this_thread::sleep_for(next - clock.now());
      tick(next);
    }
  };
  run(1s / period);
  time_each(what, bytes, ticks, [&] { run(ticks); });
}

void time_cpp_messages(tw::Client& client, const Charge& charge, int count) {
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate");
  time_each("C++ publishes", charge.note->size(), count, [&] {
    for (int sent = 0; sent < count; ++sent) publisher->publish(gate, charge);
    publisher->flush();
  });
}

void time_cpp_ticks(tw::Client& client, const Charge& charge) {
  tw::Roamer<Statement> roamer{client,
                               {.holder = "AGV-1",
                                .commands = "shift.so_far",
                                .schedule = {period, 1s},
                                .fail_safe = [] {},
                                .has_own_watchdog = true},
                               [](const Statement& one, const Statement&) { return one; },
                               [](const Statement&) {}};
  const auto moves = roamer.port<Charge>("moves");
  roamer.stay_in(std::vector<std::string>{"near"});
  time_ticks("C++ ticks", charge.note->size(), client, [&](tw::Time time) {
    roamer.publish(moves, charge, {time}, {time + period});
    roamer.poll();
  });
  if (!roamer.counts("near")) throw std::runtime_error("the roamer had no commands");
}

void time_c_messages(tw_client* client, const CCharge& charge, int count) {
  const tw_publisher_options publishing{.size = sizeof publishing};
  tw_publisher* publisher = nullptr;
  tw_port* gate = nullptr;
  must(tw_publisher_open(client, &publishing, &publisher));
  must(tw_port_open(publisher, "gate", type_text<Charge>().c_str(), &gate));
  time_each("C publishes", charge.note.size, count, [&] {
    for (int sent = 0; sent < count; ++sent) must(tw_publish(gate, &charge, sizeof charge, nullptr, nullptr));
    must(tw_publisher_flush(publisher));
  });
  tw_publisher_close(publisher);
}

void time_c_ticks(tw_client* client, const tw::Client& clock, const CCharge& charge) {
  const std::string command_type = type_text<Statement>();
  const tw_roamer_options roaming{.size = sizeof roaming,
                                  .holder = "AGV-1",
                                  .commands = "shift.so_far",
                                  .command_type = command_type.c_str(),
                                  .command_size = sizeof(std::int64_t) + sizeof(tw_text),
                                  .period = period.count(),
                                  .deadline = 1000 * TW_MS,
                                  .is_stricter = [](void*, const void*, const void*) { return false; },
                                  .obey = [](void*, const void*) {},
                                  .fail_safe = [](void*) {},
                                  .has_own_watchdog = true};
  tw_roamer* roamer = nullptr;
  std::size_t moves = 0;
  must(tw_roamer_open(client, &roaming, &roamer));
  must(tw_roamer_port(roamer, "moves", type_text<Charge>().c_str(), &moves));
  must(tw_roamer_stay_in(roamer, std::array<const char*, 2>{"near"}.data(), TW_LEFT));
  time_ticks("C ticks", charge.note.size, clock, [&](tw::Time time) {
    const tw_reading reading{moves, &charge, sizeof charge, {time.count()}, {(time + period).count()}};
    must(tw_roamer_publish(roamer, &reading, 1));
    must(tw_roamer_poll(roamer));
  });
  bool counts = false;
  must(tw_roamer_counts(roamer, "near", &counts));
  if (!counts) throw std::runtime_error("the roamer had no commands");
  tw_roamer_close(roamer);
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 3) throw std::runtime_error("usage: languages_bench IDENTITY ADDRESS");
  tw::Client client({arguments[2]}, {.identity = arguments[1]});
  const std::array<const char*, 2> addresses{arguments[2]};
  const tw_client_options options{
      .size = sizeof options, .addresses = addresses.data(), .identity = arguments[1]};
  tw_client* c_client = nullptr;
  must(tw_connect(&options, &c_client));
  fmt::print("| Call | Bytes | µs each | Each second |\n|---|---|---|---|\n");
  for (const auto& [bytes, messages] : {std::pair{20U, 500'000}, {16'000U, 5'000}}) {
    const std::string note(bytes, 'x');
    const Charge charge{1, note};
    const CCharge c_charge{1, true, {note.data(), note.size()}};
    // One run differs from the next by more than the languages do.
    for (int round = 0; round < 30; ++round) {
      time_cpp_messages(client, charge, messages);
      time_c_messages(c_client, c_charge, messages);
    }
    for (int round = 0; round < 3; ++round) {
      time_cpp_ticks(client, charge);
      time_c_ticks(c_client, client, c_charge);
    }
  }
  tw_client_close(c_client);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
