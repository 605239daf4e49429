#pragma once

#include "cases/federations.hpp"
#include "clients/fixture.hpp"

namespace tw::cases {

using nlohmann::json;
using test::await;

/// A case on real nodes. A loaded machine may make anything late, so a test brings about its order of events
/// by starting and ending processes, and where a maxwait is finite it accepts each outcome that the promises
/// allow.
class Processes : public test::BooksTest {
 protected:
  Processes() {
    module_ = CASES_MODULE;
    copies_ = 1;
  }

  void prepare(std::string_view federation, std::uint32_t nodes = 3) {
    create(nodes, probes_write_to(folder_) + std::string{federation});
  }

  void run_nodes(std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) run_node(node);
  }

  [[nodiscard]] Sightings seen(const std::string& probe = "probe") const {
    return read_sightings(folder_ / probe);
  }

  /// Waits until the probe has been given that many.
  Sightings first(std::size_t count, const std::string& probe = "probe") {
    await(fmt::format("{} lines from {}", count, probe), [&] { return seen(probe).size() >= count; });
    Sightings all = seen(probe);
    all.resize(count);
    return all;
  }

  void await_status(const std::string& text) {
    await(text, [&] {
      test::Program& status = command({"status"});
      status.exit_code();
      return status.out().find(text) != std::string::npos;
    });
  }

  /// Stops the federation, and checks its whole history.
  void finish() {
    ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
    await_exits();
  }

  void await_exits() {
    for (test::Program* node : nodes_) EXPECT_EQ(node->exit_code(), 0);
    test::Program& verify = start({"verify", "tagwarden-data", "--stopped"});
    EXPECT_EQ(verify.exit_code(), 0) << verify.out();
  }

  std::vector<json> records_of(const std::string& federate, const std::string& kind) {
    test::Program& history = start({"history", "tagwarden-data", "--federate", federate, "--kind", kind});
    EXPECT_EQ(history.exit_code(), 0);
    return test::json_lines(history.out());
  }

  /// How many of the sender's messages for that time were tardy at the federate.
  std::function<int(Time)> tardy_from(const std::string& sender, const std::string& federate) {
    return [sender, records = records_of(federate, "tardy")](Time time) {
      return static_cast<int>(std::ranges::count_if(records, [&](const json& tardy) {
        return tardy["intended"]["time_ns"] == time.count() &&
               tardy["sender"].get<std::string>().starts_with(sender);
      }));
    };
  }

  /// The sender sent `value` for the sighting's tag. Either `word` shows it, or it timed out and was tardy
  /// once.
  static void expect_present_or_tardy(const Sighting& sighting, std::size_t word, std::int64_t value,
                                      const std::function<int(Time)>& tardy) {
    std::istringstream in{sighting.text};
    const Lines words{std::istream_iterator<std::string>{in}, {}};
    const int times_tardy = tardy(sighting.tag.time);
    EXPECT_LE(times_tardy, 1);
    EXPECT_EQ(words.at(word), times_tardy == 0 ? std::to_string(value) : "?") << to_text(sighting.tag);
  }
};

}  // namespace tw::cases
