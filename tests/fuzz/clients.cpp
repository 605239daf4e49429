// Clients are the least trusted of those who get past the handshake, so their bytes go to a running shard.

#include <tagwarden/module.hpp>

#include "base/error.hpp"
#include "directory/directory.hpp"
#include "fuzz/targets.hpp"
#include "protocol/permit.hpp"
#include "protocol/seat_frames.hpp"
#include "sim/cluster.hpp"

namespace tw::fuzz {
namespace {

using namespace std::chrono_literals;
using protocol::Request;

struct Charge {
  std::int32_t amount = 0;
  std::optional<std::string> note;
};

struct Till : Federate {
  struct State {
    std::uint32_t charges = 0;
  };
  Input<Charge> charge{this, "charge"};
  Output<std::uint32_t> count{this, "count"};

  void declare(Reactions<State>& react) const {
    react.on(charge).writes(count).run([](State& state, const Event<Charge>& /*charge*/,
                                          Writer<std::uint32_t> out) { out.set(++state.charges); });
  }
};

constexpr std::string_view tills = R"(
ingress.gate = { count = 2, tags = { cycle = ["client", "node"] } }
federate.till = { type = "Till", count = 2 }
subscriber.books = { from = "till[0].count" }
[[connect]]
from = "gate"
to = "till"
)";

class Tills : public sim::Cluster {
 public:
  explicit Tills(std::uint32_t nodes, const std::string& more = "")
      : sim::Cluster(std::string{tills} + more, catalog_of<Till>(), nodes, nodes) {
    options.snapshot_interval = 10ms;
    start_all();
  }

  void serve(const std::vector<Bytes>& frames) {
    const ShardId shard = find("gate[0]").shard;
    while (!leader_of(shard) || now() < Time{}) run_for(10ms);
    const shard::ClientId client = connect(shard, *leader_of(shard), [](const auto& /*reply*/) {});
    for (const Bytes& each : frames) {
      send_frame(client, each);
      run_for(3ms);
    }
    run_for(30ms);
  }
};

std::vector<Bytes> frames_of(const std::vector<Request>& requests) {
  std::vector<Bytes> frames;
  std::ranges::transform(requests, std::back_inserter(frames), to_bytes<Request>);
  return frames;
}

std::vector<Request> publishing(const Tills& cluster) {
  const std::uint32_t tagged = cluster.find("gate[0]").federate;
  const Bytes charge = to_bytes(Charge{12, "crane"});
  return {protocol::OpenSession{"monday", 5},
          protocol::publish_of(1, {{tagged, charge, Tag{1ms, 2}},
                                   {cluster.find("gate[1]").federate, charge},
                                   {.federate = tagged, .progress = Tag{5ms}}}),
          protocol::publish_of(4, {{tagged, charge, Tag{6ms}, Tag::never()}}), protocol::CloseSession{}};
}

/// An exception here would end a real worker, so it must not pass for a refusal.
void serve_and_recover(const std::vector<Bytes>& frames) try {
  Tills cluster{1};
  cluster.serve(frames);
  // Whatever it let into its log, it must be able to recover from.
  cluster.kill(0);
  cluster.start(0);
  cluster.run_for(20ms);
  for (const auto& halt : cluster.happenings.halts) invariant(false, halt.text.c_str());
} catch (const std::exception& error) {
  invariant(false, error.what());
}

/// Runs long enough to have elections, parcels and snapshots.
void run_apart(const std::function<void(Tills&)>& before, const std::function<void(Tills&)>& after) {
  Tills cluster{3, "apart = true\n"};
  before(cluster);
  cluster.serve(frames_of(publishing(cluster)));
  cluster.kill(0);
  cluster.start(0);
  cluster.run_for(1s);
  after(cluster);
}

}  // namespace

void serve_requests(ByteView input) {
  const auto frames = from_bytes<std::vector<Bytes>>(input);
  for (const Bytes& frame : frames) {
    if (protocol::is_of_kind(frame, protocol::readings_kind)) {
      protocol::Items::of_readings(frame);
    } else {
      protocol::decode_request(frame);
    }
  }
  serve_and_recover(frames);
}

std::vector<Bytes> sample_requests() {
  const std::vector<Request> publish = publishing(Tills{1});
  const std::vector<std::vector<Request>> others{
      {},
      {protocol::Subscribe{.channels = {0, 2}, .start = protocol::Start::earliest}, protocol::GetStatus{}},
      {protocol::Subscribe{.durable = "books", .cursor = {{2, 1}}}, protocol::Acknowledge{{3, 0}}},
      {protocol::StopAt{Tag{20ms}}, protocol::Release{1}}};
  std::vector<Bytes> samples;
  for (std::vector<Request> requests : others) {
    requests.insert(requests.end(), publish.begin(), publish.end());
    samples.push_back(to_bytes(frames_of(requests)));
  }
  std::vector<Bytes> roaming =
      frames_of({publish.front(), protocol::Subscribe{.channels = {0}, .packed = true},
                 protocol::TellCommands{{.fresh = 20}}, protocol::Ping{}});
  const Bytes charge = to_bytes(Charge{12});
  protocol::ReadingsWriter readings{*roaming.emplace(roaming.end() - 1), 1, {}};
  readings.add({Tills{1}.find("gate[0]").federate, charge, Tag{1ms, 2}, Tag{5ms}});
  readings.add({.sign = Sign::parked});
  samples.push_back(to_bytes(roaming));
  return samples;
}

void answer_question(ByteView input) {
  static const Plan plan = Tills{1}.plan();
  const protocol::Answer answer = directory::Directory{plan}.answer(from_bytes<protocol::Question>(input));
  if (const auto* unknown = std::get_if<protocol::Unknown>(&answer)) throw Error("{}", unknown->reason);
}

std::vector<Bytes> sample_questions() {
  using protocol::Question;
  return {to_bytes(Question{protocol::FindPorts{{"gate[0.. by 2]", "till[0, 1..1].count[0]", "*"}}}),
          to_bytes(Question{protocol::FindSubscriber{"books"}}),
          to_bytes(Question{protocol::FindFederates{"till[1]"}}), to_bytes(Question{protocol::Describe{}})};
}

std::vector<Bytes> sample_batches() {
  std::vector<Bytes> batches;
  run_apart([](Tills& /*cluster*/) {},
            [&](Tills& cluster) {
              for (const ShardSpec& shard : cluster.plan().shards) {
                for (const storage::Entry& entry : cluster.history(shard.id))
                  batches.push_back(*entry.payload);
              }
            });
  return batches;
}

std::vector<Bytes> sample_peer_frames() {
  std::vector<Bytes> frames;
  run_apart(
      [&](Tills& cluster) { cluster.wiretap = [&](ByteView frame) { frames.push_back(copy_of(frame)); }; },
      [](Tills& /*cluster*/) {});
  return frames;
}

}  // namespace tw::fuzz
