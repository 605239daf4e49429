#include "web/dashboard.hpp"

#include "base/json.hpp"
#include "operate/why.hpp"

namespace tw::web {

Dashboard::Inquirer::Inquirer(boost::asio::io_context& /*io*/, const Site& site)
    : federation_({site.address.text()}, site.client_options()) {}

Response Dashboard::Inquirer::answer(const Request& request) {
  return {.body = json_line(operate::to_json(operate::why(federation_, request.parameter("federate")))),
          .type = json_type};
}

void Dashboard::answer(Request request, Respond respond) {
  if (request.path == "/api/why") return inquirer_.answer(std::move(request), std::move(respond));
  watch_.answer(std::move(request), std::move(respond));
}

}  // namespace tw::web
