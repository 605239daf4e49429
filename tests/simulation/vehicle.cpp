#include "simulation/vehicle.hpp"

#include "history/batch.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

struct LoggedTenure {
  history::Tenure tenure;
  Time safe_at{};
};

std::vector<LoggedTenure> tenures_of(const History& history, std::uint32_t port) {
  std::vector<LoggedTenure> all;
  for (const Written& written : history.entries) {
    history::scan_batch(*written.entry.payload, [&](const history::Tenure& tenure) {
      if (tenure.federate == port) all.push_back({tenure, written.safe_at});
    });
  }
  return all;
}

}  // namespace

Vehicle::Vehicle(World& world, ShardId shard, std::uint32_t port, std::string session)
    : Publisher(world, shard, port, std::move(session)), will_be_wrecked_(world.dice.one_in(3)) {}

void Vehicle::sign(Sign sign) {
  items_.push_back({.federate = port_, .mark = protocol::OfTenure{sign}});
  last_message_ = items_.size();
  stage_ = sign == Sign::on ? Stage::signing_on : Stage::parked;
}

void Vehicle::compose() {
  const bool all_saved = saved_at_.size() == items_.size();
  if (stage_ == Stage::parked && all_saved && misbehaves(4)) return sign(Sign::on);
  if (stage_ != Stage::driving) return;
  if (misbehaves(12)) return sign(world_.dice.pick({Sign::parked, Sign::left}));
  if (will_be_wrecked_ && misbehaves(30)) {
    stage_ = Stage::wrecked;
    return world_.count("fleet: vehicles wrecked");
  }
  Publisher::compose();
}

bool Vehicle::on_tick() {
  const bool awaits_answer = Publisher::on_tick();
  if (stage_ != Stage::signing_on || awaits_answer || !connected() || !sent_) return awaits_answer;
  send(protocol::GetProgress{{port_}});
  return true;
}

void Vehicle::on_reply(const protocol::Reply& reply) {
  if (const auto* progress = std::get_if<protocol::PortProgress>(&reply)) {
    if (stage_ != Stage::signing_on || saved_at_.size() < items_.size()) return;
    floor_ = progress->tags.at(0);
    stage_ = Stage::driving;
    return;
  }
  const auto* refused = std::get_if<protocol::Refused>(&reply);
  if (refused == nullptr || refused->reason.find("was forced off") == std::string::npos)
    return Publisher::on_reply(reply);
  ++forced_;
  give_up_from(refused->number - 1, false);
  if (stage_ != Stage::wrecked) stage_ = Stage::parked;
  rest(0ms);
}

void Vehicle::check(const History& history) {
  Publisher::check(history);
  const auto fail = [&](const char* what) { world_.outcome.fail("tenures", "{} {}", spec_.name, what); };
  const std::vector<LoggedTenure> logged = tenures_of(history, port_);
  const auto was_forced = [](const LoggedTenure& each) { return each.tenure.sign == Sign::forced; };
  if (forced_ > 0 && std::ranges::none_of(logged, was_forced))
    fail("was told of a forced sign-off that is lost");
  const auto is_sign_on = [](const protocol::PublishItem& item) {
    const auto* terms = std::get_if<protocol::OfTenure>(&item.mark);
    return terms != nullptr && terms->sign == Sign::on;
  };
  const auto sign_ons = std::ranges::count_if(logged, &history::Tenure::is_on, &LoggedTenure::tenure);
  if (sign_ons < std::ranges::count_if(std::span{items_}.first(saved_at_.size()), is_sign_on) ||
      sign_ons > std::ranges::count_if(items_, is_sign_on))
    fail("has other sign-ons than its client saved");
  for (const LoggedTenure& each : logged)
    world_.count(fmt::format("fleet: tenures logged as {}", history::name_of(each.tenure.sign)));
  if (spec_.outputs.size() <= presence_output) return;
  const auto tells_of = [](const Sent& sent, const LoggedTenure& each) {
    const history::Tenure& tenure = each.tenure;
    return sent.tag == (tenure.is_on() ? tenure.first : tenure.last) &&
           sent.content == fingerprint(to_bytes(Presence{tenure.sign, tenure.holder}));
  };
  if (!std::ranges::equal(history.channels[spec_.outputs[presence_output].first_channel], logged, tells_of))
    fail("has a presence that differs from its tenures");
}

Dispatcher::Dispatcher(World& world, const Vehicle& vehicle)
    : Client(world, vehicle.shard(), 17ms), vehicle_(vehicle) {}

bool Dispatcher::on_tick() {
  if (vehicle_.is_wrecked() && !std::exchange(knows_of_wreck_, true)) {
    // An answer that is on its way may be from before the vehicle's last sign-on.
    rest(world_.dice.pick({0ms, 200ms}));
    wanted_ = true;
  }
  wanted_ = wanted_ || misbehaves(40);
  if (wanted_ && connected()) send(protocol::ForceOff{{vehicle_.port()}});
  return wanted_;
}

void Dispatcher::on_reply(const protocol::Reply& reply) {
  if (std::holds_alternative<protocol::Refused>(reply)) return rest(50ms);
  wanted_ = false;
  for (const protocol::NamedTenure& each : std::get<protocol::Tenures>(reply).tenures)
    confirmed_.push_back({each.tenure, world_.now()});
}

void Dispatcher::check(const History& history) {
  const std::vector<LoggedTenure> logged = tenures_of(history, vehicle_.port());
  for (const auto& [tenure, at] : confirmed_) {
    const auto is_it = [bytes = to_bytes(tenure), at = at](const LoggedTenure& each) {
      return to_bytes(each.tenure) == bytes && each.safe_at <= at;
    };
    if (tenure.is_on() || std::ranges::none_of(logged, is_it))
      world_.outcome.fail("tenures", "at {}, an operator was told of a sign-off that was not saved",
                          to_text(at));
  }
}

}  // namespace tw::simulation
