// A State may be far larger than a thread's stack.

#include <gtest/gtest.h>

#include <array>
#include <cstdint>

#include "tagwarden/module.hpp"

namespace tw {
namespace {

using Cells = std::array<std::array<std::uint8_t, 4000>, 4000>;

struct Map {
  std::string name;
  Cells cells;
  std::vector<Cells> history;
};

template <class Kept>
struct Surveyor : Federate {
  using State = Kept;
  void declare(Reactions<State>& /*react*/) const {}
};

template <class State>
void expect_it_loads(const State& state) {
  const auto type = std::make_shared<detail::FederateType<Surveyor<State>>>();
  const std::unique_ptr<abi::Instance> instance = type->create({});
  const Bytes saved = to_bytes(state);
  instance->load(saved, 1);
  Bytes again;
  instance->save(again);
  EXPECT_TRUE(again == saved);
}

TEST(LargeState, AnArrayLoads) {
  const auto cells = std::make_unique<Cells>();
  cells->back().back() = 7;
  expect_it_loads(*cells);
}

TEST(LargeState, AStructWithSuchArraysCompilesAndLoads) {
  const auto map = std::make_unique<Map>();
  map->name = "yard";
  map->cells.back().back() = 7;
  map->history.emplace_back().front().front() = 9;
  expect_it_loads(*map);
}

}  // namespace
}  // namespace tw
