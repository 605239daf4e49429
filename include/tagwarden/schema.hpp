#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace tw {

/// The shape of an encoded type, for checking wiring and for converting to and from text.
/// It is a tree laid out flat, parents before children, so that it can itself be encoded.
struct Schema {
  enum class Kind : std::uint8_t {
    boolean,
    i8,
    i16,
    i32,
    i64,
    u8,
    u16,
    u32,
    u64,
    f32,
    f64,
    duration,
    string,    // A `count` of 1 says that it is the text of a JSON value.
    list,      // One child.
    optional,  // One child.
    array,     // One child, repeated `count` times.
    record,    // `count` children.
  };

  struct Node {
    Kind kind = Kind::record;
    std::uint32_t count = 0;
    std::string field;  // Its name in the parent record.
    friend bool operator==(const Node&, const Node&) = default;
  };

  std::string name;  // The C++ type's.
  std::vector<Node> nodes;
  friend bool operator==(const Schema&, const Schema&) = default;
};

/// For each port of a C++ type, by name: what tells its values from others with the same schema. It is never
/// stored, so moving a type to another namespace changes no plan.
using PortMeanings = std::map<std::string, std::vector<std::string>>;

/// Something that saved bytes do not say and that their reader must agree on: the fields of a State, the unit
/// of a duration, the name of an enum's value.
struct Fact {
  std::string port;     // Or action. Empty for the State.
  std::string subject;  // Such as ".stay unit",
  std::string sense;    // and "1/1000 s".
  friend auto operator<=>(const Fact&, const Fact&) = default;
};

/// Of one type of federate, sink or driver.
using Facts = std::vector<Fact>;

}  // namespace tw
