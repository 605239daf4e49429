#include "web/dashboard.hpp"

#include <fnmatch.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/json.hpp"
#include "operate/why.hpp"

namespace tw::web {
namespace {

constexpr std::size_t vehicles_shown = 12;

/// The counts are of all, whatever is searched for.
nlohmann::ordered_json fleet_excerpt(health::FleetReport report, const std::string& name) {
  const nlohmann::ordered_json counts = health::counts_json(report);
  std::erase_if(report.vehicles, [&](const health::Vehicle& each) {
    return !boost::icontains(each.name, name) &&
           ::fnmatch(name.c_str(), each.name.c_str(), FNM_CASEFOLD) != 0;
  });
  std::ranges::stable_partition(report.vehicles,
                                [&](const health::Vehicle& each) { return each.name == name; });
  const std::size_t found = report.vehicles.size();
  report.vehicles.resize(std::min(found, vehicles_shown));
  nlohmann::ordered_json json = health::fleet_json(report);
  json.update({{"counts", counts}, {"left_out", found - report.vehicles.size()}});
  return json;
}

}  // namespace

Dashboard::Inquirer::Inquirer(boost::asio::io_context& /*io*/, const Site& site)
    : federation_({site.address.text()}, site.client_options()) {}

const health::FleetReport& Dashboard::Inquirer::fleet() {
  if (client::steady_now() >= fleet_stale_at_) {
    fleet_ = health::report_on(federation_.fleet());
    fleet_stale_at_ = client::instant_in(std::chrono::seconds{1});
  }
  return fleet_;
}

Response Dashboard::Inquirer::answer(const Request& request) {
  if (request.path == "/api/fleet") {
    return {.body = json_line(fleet_excerpt(fleet(), request.parameter("name"))), .type = json_type};
  }
  return {.body = json_line(operate::to_json(operate::why(federation_, request.parameter("federate")))),
          .type = json_type};
}

void Dashboard::answer(Request request, Respond respond) {
  if (request.path == "/api/why") return inquirer_.answer(std::move(request), std::move(respond));
  if (request.path == "/api/fleet") return fleet_.answer(std::move(request), std::move(respond));
  watch_.answer(std::move(request), std::move(respond));
}

}  // namespace tw::web
