#include "health/why_vehicle.hpp"

#include <fmt/format.h>

#include "base/printable.hpp"
#include "operate/text.hpp"

namespace tw::health {
namespace {

using protocol::Stages;

struct Stage {
  Duration Stages::*time;
  const char* name;
  const char* what;
  const char* advice;
};

constexpr const char* check_radio = "Check the vehicle's radio, its clock and how busy its computer is.";

constexpr std::array all_stages{
    Stage{&Stages::uplink, "uplink", "waiting for the vehicle's own readings", check_radio},
    Stage{&Stages::wait, "wait", "waiting for other inputs, or for its shard's thread",
          "Ask `tagwarden why` about the federate that makes the commands."},
    Stage{&Stages::commit, "commit", "waiting for its commit",
          "Look at the shard's disks, links and takeovers, with `tagwarden status`."},
    Stage{&Stages::downlink, "downlink", "on its way to the vehicle", check_radio}};

Duration total_of(const Stages& stages) {
  return stages.uplink + stages.wait + stages.commit + stages.downlink;
}

bool has_missed(const protocol::Post& post) {
  return post.commands && (post.commands->is_stopped || post.commands->late + post.commands->missing > 0);
}

std::string label_of(const protocol::Post& post) {
  return post.pool.empty() ? post.name : post.pool + ':' + post.name;
}

std::string state_of(const Vehicle& vehicle) {
  const bool is_late =
      vehicle.state == protocol::Attendance::connected && std::ranges::any_of(vehicle.posts, has_missed);
  return is_late ? "late" : protocol::name_of(vehicle.state);
}

}  // namespace

std::optional<operate::Cause> cause_of_lateness(const Vehicle& vehicle) {
  if (vehicle.state == protocol::Attendance::silent) {
    return operate::Cause{
        .kind = "silent_client",
        .text = fmt::format("nothing has come from it for {}", operate::rough(vehicle.away_for)),
        .advice = "Check the vehicle's radio, and that its program runs."};
  }
  const protocol::Post* worst = nullptr;
  for (const protocol::Post& post : vehicle.posts) {
    if (!has_missed(post)) continue;
    if (!post.slowest) {
      return operate::Cause{.kind = "no_command",
                            .text = fmt::format("no command has lately left for {}", label_of(post)),
                            .advice = all_stages[1].advice};
    }
    if (worst == nullptr || total_of(*post.slowest) > total_of(worst->slowest.value())) worst = &post;
  }
  if (worst == nullptr) return std::nullopt;
  const Stages& stages = worst->slowest.value();
  const Stage& longest =
      *std::ranges::max_element(all_stages, {}, [&](const Stage& stage) { return stages.*stage.time; });
  return operate::Cause{.kind = longest.name,
                        .text = fmt::format("the slowest command for {} spent {} {}", label_of(*worst),
                                            operate::rough(stages.*longest.time), longest.what),
                        .advice = longest.advice};
}

nlohmann::ordered_json why_json(const Vehicle& vehicle) {
  using Json = nlohmann::ordered_json;
  Json json{
      {"vehicle", vehicle.name}, {"state", state_of(vehicle)}, {"seats", Json::array()}, {"cause", nullptr}};
  for (const protocol::Post& post : vehicle.posts) {
    if (!post.slowest) continue;
    Json seat{{"pool", post.pool}, {"seat", post.name}};
    for (const Stage& stage : all_stages)
      seat[fmt::format("{}_ns", stage.name)] = (*post.slowest.*stage.time).count();
    json["seats"].push_back(std::move(seat));
  }
  if (const auto cause = cause_of_lateness(vehicle))
    json["cause"] = {
        {"kind", cause->kind}, {"node", nullptr}, {"text", cause->text}, {"advice", cause->advice}};
  return json;
}

std::string why_text(const Vehicle& vehicle) {
  std::string state = state_of(vehicle);
  std::ranges::replace(state, '_', ' ');
  std::string text = fmt::format("{} is {}\n\n", printable(vehicle.name), state);
  for (const protocol::Post& post : vehicle.posts) {
    if (!post.commands) continue;
    text += fmt::format("  {} {}", label_of(post), describe(*post.commands));
    for (const char* joint = ":"; const Stage& stage : all_stages) {
      if (!post.slowest) break;
      text += fmt::format("{} {} {}", std::exchange(joint, ","), stage.name,
                          operate::rough(*post.slowest.*stage.time));
    }
    text += '\n';
  }
  if (const auto cause = cause_of_lateness(vehicle))
    text += fmt::format("\nCause: {}.\nTo do: {}\n", cause->text, cause->advice);
  return printable_lines(text);
}

}  // namespace tw::health
