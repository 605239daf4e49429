#pragma once

#include <future>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "model/shard_spec.hpp"
#include "node/side_trap.hpp"
#include "tagwarden/client.hpp"

namespace tw::node {

/// Runs the drivers of the ingress ports that are pinned to this node, each on a thread of its own.
/// They are ordinary clients of the node, so they get the same checks, resends and saved replies.
class Drivers {
 public:
  /// `address` and `identity` are this node's. `shards` and `catalog` outlive the drivers.
  Drivers(const std::vector<ShardSpec>& shards, const abi::Catalog& catalog, NodeId self, std::string address,
          std::filesystem::path identity, std::function<Time()> now, containment::Legacy& legacy,
          Overseer& overseer);
  ~Drivers() { request_stop(); }
  Drivers(const Drivers&) = delete;
  Drivers& operator=(const Drivers&) = delete;

  void request_stop() { stop_.request_stop(); }

  /// The name of a port whose driver has not returned within `wait`. Destroying this would wait for it.
  std::optional<std::string> stuck_after(Duration wait);

  /// Names each driver that has lost a thread of its own since the last call, and has the node restart.
  void heed_lost_threads();

 private:
  class Record;

  struct Running {
    std::string port;
    std::shared_ptr<Record> record;
    std::future<void> thread;
  };

  void keep_running(const ShardSpec& shard, std::uint32_t federate, const abi::Type& type,
                    const std::shared_ptr<Record>& record);
  void run_once(const ShardSpec& shard, std::uint32_t federate, const abi::Type& type,
                const PublisherOptions& options, bool& was_refused);
  Client& client();

  std::string address_;
  std::filesystem::path identity_;
  std::function<Time()> now_;
  containment::Legacy& legacy_;
  Overseer& overseer_;
  std::stop_source stop_;
  std::mutex client_mutex_;
  std::optional<Client> client_;
  std::vector<Running> running_;
};

}  // namespace tw::node
