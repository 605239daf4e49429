#pragma once

#include <string>
#include <vector>

#include "model/shard_spec.hpp"

namespace tw::audit {

/// One end of a connection.
struct Receiver {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  std::uint32_t id = 0;  // Among all the shard's inputs.
  Delay delay;
  bool reply = false;
  bool sink = false;
};

/// A channel's place on a link.
struct LinkSlot {
  std::uint32_t link = 0;
  std::uint32_t position = 0;
};

struct Route {
  std::uint32_t writer = none;  // For the shard's own channels.
  std::vector<Receiver> receivers;
  std::vector<LinkSlot> links;  // The outbound links of an own channel, or the inbound link of an import.
};

/// A shard's connections, arranged for reading its history. Lookups throw DecodeError for an id that the
/// shard does not have.
class Wiring {
 public:
  explicit Wiring(const ShardSpec& spec);

  [[nodiscard]] const ShardSpec& spec() const { return spec_; }
  [[nodiscard]] std::size_t federates() const { return kinds_.size(); }
  [[nodiscard]] std::size_t inputs() const { return receivers_.size(); }
  [[nodiscard]] std::size_t channels() const { return routes_.size(); }

  [[nodiscard]] const Route& route(Channel channel) const { return routes_[known(channel, channels())]; }
  [[nodiscard]] abi::Kind kind(std::uint32_t federate) const { return kinds_[known(federate, federates())]; }
  [[nodiscard]] const FederateSpec& federate(std::uint32_t federate) const {
    return spec_.federates[known(federate, federates())];
  }
  [[nodiscard]] const abi::TypeInfo& type(std::uint32_t id) const { return spec_.types[federate(id).type]; }
  [[nodiscard]] const Receiver& receiver(std::uint32_t id, std::uint32_t input) const {
    const std::size_t inputs = federate(id).inputs.size();
    return receivers_[first_input_[id] + known(input, inputs)];
  }

  /// "fusion[3].lidar", or "zone[0].tracks[17]" for one connection of a wide input.
  [[nodiscard]] std::string input_name(std::uint32_t federate, std::uint32_t input) const;

  static std::size_t known(std::size_t id, std::size_t count) {
    if (id >= count) [[unlikely]]
      refuse(id);
    return id;
  }

 private:
  [[noreturn]] static void refuse(std::size_t id);

  const ShardSpec& spec_;
  std::vector<abi::Kind> kinds_;
  std::vector<std::uint32_t> first_input_;
  std::vector<Receiver> receivers_;
  std::vector<Route> routes_;
};

}  // namespace tw::audit
