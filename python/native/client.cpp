#include "native/client.hpp"

#include "base/json.hpp"
#include "client/operator.hpp"
#include "client/stop.hpp"
#include "config/load.hpp"
#include "health/status_json.hpp"
#include "trust/keys_folder.hpp"

namespace tw::python {
namespace {

using Addresses = std::vector<std::string>;
using Path = std::filesystem::path;

PythonClient connect(const Addresses& addresses, const Path& identity, Duration timeout, Duration patience) {
  const auto trouble = std::make_shared<Mailbox<std::string>>();
  const ClientOptions options{
      .timeout = timeout,
      .patience = patience,
      .on_trouble = [trouble](const std::string& text) { trouble->open([&](auto& last) { last = text; }); },
      .identity = identity};
  return {{"client", interruptibly([=] { return std::make_shared<Client>(addresses, options); })}, trouble};
}

std::pair<Addresses, std::string> read_cluster(const Path& file) {
  Addresses addresses;
  for (const NodeSpec& node : config::read_cluster(file).nodes)
    addresses.push_back(client::Address{node.host, node.port}.text());
  return {addresses, trust::usual_identity(file).string()};
}

std::string status(const Addresses& addresses, const Path& identity, Duration timeout) {
  return interruptibly([=] {
    client::Operator federation{addresses, {.timeout = timeout, .identity = identity}};
    const client::Survey survey = federation.survey();
    const health::FederateName names = std::bind_front(&client::Operator::federate_name, &federation);
    return json_line(health::status_json(survey, health::judge(survey, names), names));
  });
}

/// Ctrl-C ends only the wait. Giving up would suspend a federation that was about to stop cleanly.
auto stop(const Addresses& addresses, const Path& identity, Duration timeout, std::optional<Tag> at,
          bool as_outage) {
  const client::StopResult result = interruptibly([=] {
    return client::stop_federation(
        addresses, {.at = at, .timeout = timeout, .as_outage = as_outage, .identity = identity});
  });
  return std::tuple{result.complete(), result.tag, result.obstacles, result.word()};
}

Addresses release(const Addresses& addresses, const Path& identity, Duration timeout,
                  const std::string& pattern) {
  return interruptibly([=] {
    client::Operator federation{addresses, {.timeout = timeout, .identity = identity}};
    std::vector<std::string> names;
    for (const auto& [name, again] : federation.release(pattern)) {
      if (again) throw ClientError(name + " is in quarantine again: " + again->reason);
      names.push_back(name);
    }
    return names;
  });
}

}  // namespace

void bind_client(py::module_& core) {
  core.def("read_cluster", read_cluster);
  core.def("status", status);
  core.def("stop", stop);
  core.def("release", release);
  py::class_<PythonClient>(core, "Client")
      .def(py::init(&connect))
      .def("name", [](const PythonClient& self) { return self.client.get()->federation_name(); })
      .def(
          "origin",
          [](const PythonClient& self) -> Duration { return self.client.get()->origin().time_since_epoch(); })
      .def("now", [](const PythonClient& self) { return self.client.get()->now(); })
      .def("age",
           [](const PythonClient& self, Tag tag) {
             const Age age = self.client.get()->age(tag);
             return std::tuple{Duration{age}, age.as_of};
           })
      .def("clock",
           [](const PythonClient& self) {
             const ClockCheck check = self.client.get()->clock();
             return std::tuple{check.ahead, check.doubt, check.wrong};
           })
      .def("trouble",
           [](const PythonClient& self) {
             self.home.require("client");
             return text_of(self.trouble->open([](const std::string& last) { return last; }));
           })
      .def("close", [](PythonClient& self) { self.client.close(); });
}

}  // namespace tw::python
