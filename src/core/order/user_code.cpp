#include "order/user_code.hpp"

namespace tw::order {

std::unique_ptr<abi::Instance> instantiate(const ShardSpec& shard, std::uint32_t federate,
                                           const abi::Type& type, const Bytes& params) {
  const FederateSpec& spec = shard.federates[federate];
  std::vector<std::uint32_t> input_widths(type.info().inputs.size());
  for (std::size_t port = 0; port < input_widths.size(); ++port) input_widths[port] = spec.input_width(port);
  std::vector<std::uint32_t> output_widths;
  output_widths.reserve(spec.outputs.size());
  for (const OutputSpec& output : spec.outputs) output_widths.push_back(output.width);
  return type.create({spec.name, spec.index, params, input_widths, output_widths});
}

void destroy(FederateId federate, std::unique_ptr<abi::Instance>& instance) {
  if (instance) attempt(federate, [&] { instance.reset(); });
}

}  // namespace tw::order
