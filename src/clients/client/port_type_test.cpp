#include "client/port_type.hpp"

#include <gtest/gtest.h>

#include "tagwarden/client_error.hpp"

namespace tw::client {
namespace {

protocol::Ports gate_with(Facts facts) {
  return {.schemas = {Schema{}}, .ports = {{.name = "gate"}}, .facts = {std::move(facts)}};
}

std::shared_ptr<const PortType::Found> found_with(Facts told, const Facts& declared = {}) {
  return std::make_shared<const PortType::Found>(gate_with(std::move(told)), declared);
}

bool carries_on(const PortType& type, Facts facts) {
  const protocol::Ports later = gate_with(std::move(facts));
  try {
    type.require_alike(later, later.ports.front());
    return true;
  } catch (const ClientError&) {
    return false;
  }
}

TEST(PortType, AnotherUnitOfTimeIsAnotherType) {
  const Fact milliseconds{"Guard.wait", " unit", "1/1000 s"};
  const Fact seconds{"Guard.wait", " unit", "1/1 s"};
  for (const auto& found : {found_with({milliseconds}), found_with({}, {milliseconds})}) {
    const PortType type{found, 0};
    EXPECT_TRUE(carries_on(type, {{"Renamed.wait", " unit", "1/1000 s"}}));
    EXPECT_FALSE(carries_on(type, {seconds}));
  }
}

TEST(PortType, ANameThatItLearntLaterCountsToo) {
  const Fact stop{"Guard.order", " value 0", "stop"};
  const Facts with_creep{stop, {"Guard.order", " value 1", "creep"}};
  PortType type{found_with({stop}), 0};
  EXPECT_TRUE(carries_on(type, with_creep));
  type.learn(found_with({stop, {"Guard.order", " value 1", "go"}}), 0);
  EXPECT_FALSE(carries_on(type, with_creep));
  // As when it asks for a name just after the change.
  type.learn(found_with(with_creep), 0);
  EXPECT_FALSE(carries_on(type, with_creep));
}

TEST(PortType, EachOfTheProgramsOwnNamesMustStayKnown) {
  const Facts names{{"Guard.order", " value 0", "stop"}};
  EXPECT_TRUE(carries_on(PortType{found_with(names), 0}, {}));
  EXPECT_FALSE(carries_on(PortType{found_with(names, names), 0}, {}));
}

TEST(PortType, ReadersMayGoOnDisagreeing) {
  const Facts readers{{"A.in", " value 0", "stop"}, {"B.in", " value 0", "halt"}};
  EXPECT_TRUE(carries_on(PortType{found_with(readers), 0}, readers));
}

}  // namespace
}  // namespace tw::client
