// The example for VDA 5050: what goes in comes out as the same JSON.

#include <boost/algorithm/string/replace.hpp>

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

json with_header(int number, const std::string& serial, std::string_view body) {
  json message = json::parse(body);
  message.update({{"headerId", number},
                  {"timestamp", "2027-01-08T06:00:00.00Z"},
                  {"version", "2.1.0"},
                  {"manufacturer", "harrowgate"},
                  {"serialNumber", serial}});
  return message;
}

json order_for(const std::string& serial, int number) {
  return with_header(number, serial, R"({"orderId": "box-7", "orderUpdateId": 0,
    "nodes": [{"nodeId": "quay", "sequenceId": 0, "released": true, "actions": []},
              {"nodeId": "stack", "sequenceId": 2, "released": false, "nodePosition": {"x": 1.5, "y": -2, "mapId": "yard"},
               "actions": [{"actionType": "drop", "actionId": "a", "blockingType": "HARD", "actionParameters": [
                 {"key": "side", "value": "2.5"}, {"key": "height", "value": 2.5}, {"key": "twin", "value": false},
                 {"key": "tiers", "value": [1, {"of": "4"}]}]}]}],
    "edges": [{"edgeId": "lane", "sequenceId": 1, "released": false, "startNodeId": "quay", "endNodeId": "stack",
               "corridor": {"leftWidth": 1, "rightWidth": 2, "corridorRefPoint": "CONTOUR"}, "actions": []}]})");
}

json state_of(const std::string& serial) {
  return with_header(1, serial,
                     R"({"orderId": "", "orderUpdateId": 0, "lastNodeId": "quay", "lastNodeSequenceId": 0,
    "driving": false, "operatingMode": "AUTOMATIC", "nodeStates": [], "edgeStates": [], "actionStates": [],
    "batteryState": {"batteryCharge": 80.5, "charging": false}, "velocity": {"vx": 0},
    "errors": [{"errorType": "tyre", "errorLevel": "WARNING"}], "safetyState": {"eStop": "NONE", "fieldViolation": false}})");
}

class Vda5050 : public Bridge {
 protected:
  /// Each vehicle has a shard of its own.
  void SetUp() override {
    Bridge::SetUp();
    const fs::path example = VDA5050_EXAMPLE;
    module_ = VDA5050_MODULE;
    fs::copy(example / "fleet.csv", folder_);
    const std::string federation = read_text(example / "federation.toml");
    launch(3, boost::replace_all_copy(federation.substr(federation.find("[ingress]")),
                                      "type = \"Dispatcher\"", "type = \"Dispatcher\"\npin = { step = 1 }"));
    routes_ = read_text(example / "bridge.toml");
    routes_.erase(0, routes_.find("[[in]]"));
    start_broker();
  }

  static void announce(Device& device, const std::string& serial) {
    device.publish("uagv/v2/harrowgate/" + serial + "/connection",
                   with_header(1, serial, R"({"connectionState": "ONLINE"})").dump(), true);
  }

  static std::map<std::string, std::vector<json>> by_topic(const std::vector<Device::Heard>& heard) {
    std::map<std::string, std::vector<json>> all;
    for (const Device::Heard& each : heard) all[each.topic].push_back(json::parse(each.payload));
    return all;
  }

  const std::vector<std::string> serials_{"AGV-101", "AGV-102", "AGV-103"};
  std::string routes_;
};

TEST_F(Vda5050, OrdersAndStatesPassUnchangedAndOnceThroughARestart) {
  Device vehicles(port_, "uagv/v2/harrowgate/+/order");
  Device yard(port_, "yard/+/state");
  for (const std::string& serial : serials_) announce(vehicles, serial);
  std::map<std::string, std::vector<json>> orders;
  std::map<std::string, std::vector<json>> states;
  for (const int round : {1, 2}) {
    Program& bridge = start_bridge(routes_);
    for (const std::string& serial : serials_) {
      yard.publish("yard/" + serial + "/order", order_for(serial, round).dump());
      orders["uagv/v2/harrowgate/" + serial + "/order"].push_back(order_for(serial, round));
      if (round > 1) continue;
      vehicles.publish("uagv/v2/any-maker/" + serial + "/state", state_of(serial).dump());
      states["yard/" + serial + "/state"].push_back(state_of(serial));
    }
    EXPECT_EQ(by_topic(vehicles.listen(serials_.size() * round)), orders);
    EXPECT_EQ(by_topic(yard.listen(serials_.size())), states);
    const json counts = counts_at_exit(bridge);
    EXPECT_EQ(counts["saved"], round == 1 ? 9 : 6);  // Each start takes the retained connections.
    EXPECT_EQ(counts["sent"], round == 1 ? 6 : 3);
  }
}

TEST_F(Vda5050, OnlyARouteThatAsksTakesWhatIsRetained) {
  Device vehicles(port_, "uagv/v2/harrowgate/+/order");
  announce(vehicles, "AGV-101");
  vehicles.publish("yard/AGV-101/order", order_for("AGV-101", 1).dump(), true);
  start_bridge(routes_);
  vehicles.publish("uagv/v2/harrowgate/AGV-101/state", state_of("AGV-101").dump());
  vehicles.publish("yard/AGV-101/order", order_for("AGV-101", 2).dump(), true);
  EXPECT_EQ(json::parse(vehicles.listen(1).front().payload), order_for("AGV-101", 2));
}

TEST_F(Vda5050, AVehiclesLastWillCountsEachTime) {
  Client client = connect();
  const auto saved = client.subscribe_raw({.ports = {"connection[AGV-101]"}});
  Program& bridge = start_bridge(routes_);
  Device vehicle(port_, "none");
  for (const auto& [number, state] :
       {std::pair{1, "CONNECTIONBROKEN"}, {2, "ONLINE"}, {1, "CONNECTIONBROKEN"}, {3, "ONLINE"}}) {
    vehicle.publish(
        "uagv/v2/harrowgate/AGV-101/connection",
        with_header(number, number == 3 ? "last" : "AGV-101", json{{"connectionState", state}}.dump())
            .dump());
  }
  await("the last of them", [&] {
    const std::optional<Received> message = saved->next(10ms);
    return message && !std::ranges::search(message->payload, std::string_view{"last"}).empty();
  });
  EXPECT_EQ(counts_at_exit(bridge)["saved"], 4);
}

TEST_F(Vda5050, AnUnknownNameIsRejectedWithThoseThatAreKnown) {
  Program& bridge = start_bridge(routes_);
  Device vehicles(port_, "none");
  vehicles.publish("uagv/v2/harrowgate/AGV-102/connection",
                   with_header(1, "AGV-102", R"({"connectionState": "ASLEEP"})").dump());
  bridge.await_text("one of ONLINE, OFFLINE, CONNECTIONBROKEN, got a string");
  EXPECT_EQ(counts_at_exit(bridge)["rejected"], 1);
}

}  // namespace
}  // namespace tw::test
