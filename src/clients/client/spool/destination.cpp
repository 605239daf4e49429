#include "client/spool/destination.hpp"

#include <fmt/core.h>

#include <set>

#include "base/growth.hpp"
#include "client/known_names.hpp"
#include "client/publisher.hpp"
#include "client/spool/first_tag.hpp"
#include "model/session_homes.hpp"

namespace tw::client {
namespace {

spooled::Count saved_earlier_by(Relay& relay) {
  const history::PortCount count = relay.all_saved_earlier();
  return {static_cast<std::int64_t>(count.messages), static_cast<std::int64_t>(count.items)};
}

/// None if there is no such port. Ask for a port that must be there afterwards, since a client that has been
/// shut out gets the same error.
std::optional<ShardId> shard_with(Hub& hub, const SpoolAddress& address) {
  try {
    const protocol::Ports found =
        hub.find_ports(protocol::FindPorts{.patterns = {address.port}, .only_first = true}, nullptr, {});
    if (found.ports.at(0).ingress == protocol::Ingress::no) return std::nullopt;
    return address.pool.empty() ? found.ports.at(0).shard
                                : shard_of_pool(hub.topology().shards, address.pool);
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError&) {
    return std::nullopt;
  }
}

class PortOfSpool final : public SpoolDestination {
 public:
  PortOfSpool(std::shared_ptr<Hub> hub, const SpoolOptions& options, const protocol::Ports& found,
              std::set<ShardId> former_shards)
      : hub_(std::move(hub)),
        options_(options),
        shard_(options.pool.empty() ? found.ports.at(0).shard
                                    : shard_of_pool(hub_->topology().shards, options.pool)),
        former_shards_(std::move(former_shards)),
        identity_{hub_->topology().federation,
                  hub_->topology().origin,
                  found.schemas.at(found.ports.at(0).schema),
                  found.ports.at(0).ingress == protocol::Ingress::client_tags,
                  hub_->topology().generation,
                  found.facts.at(found.ports.at(0).schema)} {}

  ~PortOfSpool() override {  // NOLINT(bugprone-exception-escape): only a child of `fork` could throw.
    hub_->run([this] { alarm_.reset(); });
  }
  PortOfSpool(const PortOfSpool&) = delete;
  PortOfSpool& operator=(const PortOfSpool&) = delete;

  [[nodiscard]] const Identity& identity() const override { return identity_; }
  [[nodiscard]] Time now() const override { return hub_->clock().now(); }

  void require_welcome() const override {
    if (hub_->is_turned_away()) throw Unavailable(hub_->run([&] { return hub_->directory().trouble(); }));
  }

  spooled::Count final_count(const spooled::Session& session) override {
    spooled::Count count;
    for (const ShardId shard : shards_of(session)) {
      const spooled::Count here = saved_earlier_by(*make_relay(hub_, shard, {.session = session.name}));
      count.messages += here.messages;
      count.items += here.items;
    }
    return count;
  }

  void forget(const spooled::Session& session) override {
    for (const ShardId shard : shards_of(session))
      make_relay(hub_, shard, {.session = session.name})->close_session();
  }

  spooled::Count begin(const std::string& session) override {
    relay_ = make_relay(hub_, shard_, {.session = session});
    port_.reset();
    reminder_ = 0;
    return saved_earlier_by(*relay_);
  }

  Tenure sign_on() override {
    const RawPort& port = open_port();
    if (options_.pool.empty()) relay_->sign_on({&port, 1});
    PortRange range = relay_->ranges_of({&port, 1}).at(0);
    return {range.first, std::move(range.dicts)};
  }

  void send(std::span<const Outgoing> items) override {
    relay_->wait_saved(relay_->send_all(open_port(), items));
  }

  void run_reminder(const std::function<Duration()>& step) override {
    hub_->run([&] { alarm_.emplace(hub_->io(), [this, step] { alarm_->set(step()); }).set({}); });
  }

  bool remind(const Outgoing& silence) override try {
    if (hub_->is_turned_away() || relay_->saved() < reminder_) return false;
    const std::optional<std::uint64_t> number = relay_->try_send(port_.value(), silence);
    reminder_ = number.value_or(reminder_);
    return number.has_value();
  } catch (const ClientError&) {
    return false;
  }

  [[nodiscard]] std::int64_t items_saved() const override {
    relay_->wait_saved(reminder_);
    return static_cast<std::int64_t>(relay_->saved());
  }

  void sign_off(Sign why) override {
    relay_->wait_saved(relay_->sign_off(open_port(), why));
    relay_.reset();
  }

  void stay_off(const std::string& session, Sign why) override {
    // A port that a change adds starts signed on, but a seat starts vacant.
    if (!options_.pool.empty()) return;
    begin(session);
    sign_off(why);
  }

 private:
  /// Its count is on these.
  [[nodiscard]] std::set<ShardId> shards_of(const spooled::Session& session) const {
    std::set<ShardId> shards = former_shards_;
    shards.insert(shard_);
    if (identity_.generation > session.generation)
      shards.insert(keeper_of_spool_count(session.name, hub_->topology().session_homes));
    return shards;
  }

  const RawPort& open_port() {
    if (port_) return *port_;
    const std::string name = options_.pool.empty()
                                 ? options_.port
                                 : relay_->take_seat(options_.pool, options_.holder).name_of(options_.port);
    return port_.emplace(relay_->raw_ports(name).at(0));
  }

  std::shared_ptr<Hub> hub_;
  SpoolOptions options_;
  ShardId shard_;
  std::set<ShardId> former_shards_;
  Identity identity_;
  std::unique_ptr<Relay> relay_;
  std::optional<RawPort> port_;
  std::uint64_t reminder_ = 0;  // The last, as the relay numbers it.
  std::optional<Alarm> alarm_;
};

}  // namespace

std::unique_ptr<SpoolDestination> find_destination(const std::shared_ptr<Hub>& hub,
                                                   const SpoolOptions& options,
                                                   const std::optional<RawSpool::Type>& type,
                                                   std::span<const SpoolAddress> former,
                                                   const std::optional<Schema>& of_file) {
  std::set<ShardId> former_shards;
  for (const SpoolAddress& address : former) {
    if (const std::optional<ShardId> shard = shard_with(*hub, address)) former_shards.insert(*shard);
  }
  // Otherwise each vehicle of a fleet would be told of every other's seat.
  const protocol::FindPorts wanted{.patterns = {options.port}, .only_first = !options.pool.empty()};
  protocol::Ports found = hub->find_ports(wanted, nullptr, {});
  if (type)
    found = with_known_names(*hub, wanted, std::move(found), type->schema, type->facts, options.holder);
  // Its own node may not have heard of the latest fields.
  if (const Schema& told = found.schemas.at(found.ports.at(0).schema);
      !found.has_all_names && (type ? of_file && is_longer(*of_file, told) : can_grow(told)))
    found = ask_for_all_names(*hub, wanted).value_or(std::move(found));
  if (options.pool.empty() && found.ports.size() != 1)
    throw ClientError(fmt::format("{} names {} ports, not one", options.port, found.ports.size()));
  if (found.ports.at(0).ingress == protocol::Ingress::no)
    throw ClientError(options.port + " is not an ingress port");
  auto destination = std::make_unique<PortOfSpool>(hub, options, found, std::move(former_shards));
  const SpoolDestination::Identity& port = destination->identity();
  if (port.client_tags && !has_first_tag(port.schema)) {
    throw ClientError(
        fmt::format("{} carries {}, which cannot say that it is a correction. A spool needs first_tag, an "
                    "optional duration, with only optional fields after it",
                    options.port, port.schema.name));
  }
  return destination;
}

bool has_moved(const std::shared_ptr<Hub>& hub, const SpoolAddress& from, const SpoolOptions& to,
               const spooled::Notes& notes) {
  if (shard_with(*hub, from)) return false;
  const SpoolDestination::Identity port = find_destination(hub, to, std::nullopt, {})->identity();
  return (notes.federations.empty() || notes.origin == port.origin) &&
         (!notes.schema || are_versions(*notes.schema, port.schema));
}

}  // namespace tw::client
