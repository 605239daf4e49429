#include "node/device_table.hpp"

#include <sys/mman.h>

#include <cstring>
#include <memory>

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

// The file has the number of devices, their states, and then the list.

namespace tw::node {
namespace {

std::span<std::uint8_t> map_table(const storage::Descriptor& file) {
  const auto size = static_cast<std::size_t>(::lseek(file.get(), 0, SEEK_END));
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) throw Error("cannot map the table of devices: {}", std::strerror(errno));
  return {static_cast<std::uint8_t*>(memory), size};
}

std::size_t list_offset(std::uint64_t devices) { return sizeof devices + devices * sizeof(DeviceState); }

std::span<DeviceState> states_in(std::span<std::uint8_t> table) {
  std::uint64_t devices = 0;
  std::memcpy(&devices, table.data(), sizeof devices);
  return {reinterpret_cast<DeviceState*>(table.subspan(sizeof devices).data()), devices};
}

}  // namespace

DeviceTable::DeviceTable(DeviceList list)
    : file_(::memfd_create("tagwarden-devices", MFD_CLOEXEC)), list_(std::move(list)) {
  const std::uint64_t devices = list_.devices.size();
  const Bytes encoded = to_bytes(list_);
  if (!file_ || ::write(file_.get(), &devices, sizeof devices) != sizeof devices ||
      ::pwrite(file_.get(), encoded.data(), encoded.size(), static_cast<off_t>(list_offset(devices))) !=
          std::ssize(encoded))
    throw Error("cannot make the table of devices: {}", std::strerror(errno));
  states_ = states_in(map_table(file_));
  std::ranges::uninitialized_value_construct(states_);
}

DeviceTable::DeviceTable(storage::Descriptor file) : file_(std::move(file)) {
  const std::span<std::uint8_t> table = map_table(file_);
  states_ = states_in(table);
  list_ = from_bytes<DeviceList>(table.subspan(list_offset(states_.size())));
}

std::vector<std::size_t> DeviceTable::running() const {
  std::vector<std::size_t> positions;
  for (std::size_t position = 0; position < states_.size(); ++position) {
    if (states_[position].is_running()) positions.push_back(position);
  }
  return positions;
}

}  // namespace tw::node
