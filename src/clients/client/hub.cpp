#include "client/hub.hpp"

#include "base/error.hpp"
#include "base/facts.hpp"
#include "base/text.hpp"
#include "client/fork_guard.hpp"
#include "client/give_up.hpp"
#include "client/known_names.hpp"
#include "client/node_call.hpp"
#include "os/rest.hpp"
#include "trust/thread_state.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr const char* no_confirmed_time =
    "the time is not known: no node that answers leads a shard, or has a clock that most nodes agree with";

std::vector<Address> parse_all(const std::vector<std::string>& addresses) {
  if (addresses.empty()) throw ClientError("a client needs the address of at least one node");
  std::vector<Address> parsed;
  parsed.reserve(addresses.size());
  for (const std::string& address : addresses) parsed.push_back(Address::parse(address));
  return parsed;
}

std::shared_ptr<trust::Credentials> load_credentials(const std::filesystem::path& identity) {
  if (identity.empty()) return nullptr;
  auto destroy = [](trust::Credentials* credentials) {
    const auto no_fork = hold_off_forks();
    delete credentials;
    trust::release_thread();
  };
  try {
    const auto no_fork = hold_off_forks();
    // Many threads at once would spend their time on OpenSSL's locks.
    static std::mutex loading;
    const std::scoped_lock one_at_a_time(loading);
    std::unique_ptr<trust::Credentials, decltype(destroy)> loaded{new trust::Credentials{identity}};
    trust::release_thread();
    return loaded;
  } catch (const Error& error) {
    throw ClientError(error.what());
  }
}

/// For a wait that may be called off. Thousands of them may be under way in one process.
Instant next_look(Instant began, Duration least) {
  return instant_in(std::clamp<Duration>((steady_now() - began) / 2, least, 500ms));
}

}  // namespace

Hub::Hub(const std::vector<std::string>& addresses, ClientOptions options, Awaits awaits,
         const std::stop_token& give_up, std::shared_ptr<IoThread> thread)
    : addresses_(addresses),
      options_(std::move(options)),
      awaits_(awaits),
      credentials_(load_credentials(options_.identity)),
      thread_(thread            ? std::move(thread)
              : options_.thread ? options_.thread->thread_
                                : IoThread::start()) {
  thread_->home.require("client thread");
  const std::vector<Address> seeds = parse_all(addresses);
  if (options_.patience < 1ms || options_.patience > 1h || options_.timeout <= 0s) {
    throw ClientError("a client's patience must be from 1ms to 1h, and its timeout above zero");
  }
  const BadRadio& radio = options_.rehearse;
  if (std::min(radio.delay, radio.jitter) < 0s || std::max(radio.delay, radio.jitter) > 1min ||
      !(radio.loss >= 0 && radio.loss <= 1))
    throw ClientError("a rehearsed delay or jitter must be from 0 to 1min, and a loss from 0 to 1");
  const std::future<void> ready = ready_.get_future();
  run([&] { begin(seeds); });
  const Instant deadline = instant_in(options_.timeout);
  const Instant began = steady_now();
  while (ready.wait_until(std::min(deadline, next_look(began, 10ms))) != std::future_status::ready) {
    const bool gives_up = give_up.stop_requested() || thread_gives_up.stop_requested();
    run([&] {
      // A change has ended the plan that it was told, so no node will tell it the time.
      if (!clock_poll_ || !topology().outdated || ready.wait_for(0s) == std::future_status::ready) return;
      finish();
      begin(seeds);
    });
    if (steady_now() < deadline && !gives_up && !shut_out_) continue;
    const std::string trouble = run([&] { return clock_poll_ ? no_confirmed_time : directory_->trouble(); });
    finish();
    if (shut_out_) throw ClientError(trouble);
    throw Unavailable(trouble);
  }
}

Hub::~Hub() { finish(); }

void Hub::begin(const std::vector<Address>& seeds) {
  ++thread_->clients;
  directory_.emplace(
      io_, seeds, credentials_,
      DirectoryLink::Handlers{.ready = std::bind_front(&Hub::take_first_sample, this),
                              .exiting =
                                  [this](protocol::StopOutcome outcome) {
                                    for (const auto& [owner, listener] : exit_listeners_) listener(outcome);
                                  },
                              .troubled = [this](const std::string& trouble) { report(trouble); },
                              .shut_out = [this] { shut_out_ = true; }},
      awaits_ == Awaits::any_node ? std::optional{allowed_levels()} : std::nullopt);
  if (credentials_) refresh_.emplace(io_, [this] { refresh_credentials(); }).set(1s);
}

void Hub::finish() {
  run([&] {
    --thread_->clients;
    clock_poll_.reset();
    refresh_.reset();
    tunnels_.reset();
    directory_.reset();
  });
}

void Hub::refresh_credentials() {
  try {
    const auto no_fork = hold_off_forks();
    credentials_->refresh();
  } catch (const Error& error) {
    report(fmt::format("keeping the earlier certificates: {}", error.what()));
  }
  refresh_->set(1s);
}

void Hub::take_first_sample(const ClockSample& sample, bool is_confirmed) {
  const auto take = [this](const ClockSample& trusted) {
    compare_clocks(trusted);
    ready_.set_value();
  };
  if (awaits_ == Awaits::any_node) {
    clock_.take(sample);
    return ready_.set_value();
  }
  if (is_confirmed && agrees_with_host(sample, topology().origin)) return take(sample);
  const auto in_vain = [this, overdue = instant_in(1s)] {
    if (steady_now() > overdue) report(no_confirmed_time);
  };
  clock_poll_.emplace(io_, topology(), directory_->node(),
                      is_confirmed ? std::optional{sample} : std::nullopt,
                      std::min<Duration>(options_.timeout / 4, 2s), ClockPoll::Handlers{take, in_vain});
}

void Hub::compare_clocks(const ClockSample& sample) {
  clock_.take(sample);
  const ClockCheck check = clock_.check();
  if (!check.wrong) {
    if (abs(check.ahead) <= check.doubt) told_ahead_.reset();
    return;
  }
  if (!options_.on_trouble || (told_ahead_ && abs(check.ahead - *told_ahead_) < 1s + check.doubt)) return;
  told_ahead_ = check.ahead;
  options_.on_trouble(
      fmt::format("this host's clock is {} {} the federation's, so the client goes by the nodes'",
                  to_text(Duration{std::chrono::round<std::chrono::milliseconds>(abs(check.ahead))}),
                  check.ahead > 0s ? "ahead of" : "behind"));
}

void Hub::require_operator() const {
  if (credentials_ && !credentials_->holder().operates())
    throw ClientError(fmt::format("{} is not an operator", credentials_->holder().label()));
}

bool Hub::within_timeout(const std::function<bool(Instant)>& came_by) {
  constexpr int parts = 8;
  const Instant began = steady_now();
  for (int part = 0; part < parts; ++part) {
    const Instant end = instant_in(options_.timeout / parts);
    do {
      if (came_by(thread_gives_up.stop_possible() ? std::min(end, next_look(began, 50ms)) : end)) return true;
      if (thread_gives_up.stop_requested() || (thread_gives_up_if_turned_away && is_turned_away()))
        return false;
    } while (steady_now() < end);
    run([] {});
  }
  return came_by(steady_now());
}

template <class Expected>
Expected Hub::ask(protocol::Question question) {
  if (to_bytes(question).size() > protocol::max_request_bytes) throw ClientError("the names are too long");
  const auto promise = std::make_shared<std::promise<protocol::Answer>>();
  std::future<protocol::Answer> future = promise->get_future();
  if (run([&] { return topology().outdated; })) throw ClientError(outdated_client);
  run([&] {
    directory_->ask(std::move(question),
                    [promise](protocol::Answer answer) { promise->set_value(std::move(answer)); });
  });
  if (!within_timeout([&](Instant until) { return future.wait_until(until) == std::future_status::ready; })) {
    throw Unavailable(run([&] { return directory_->trouble(); }));
  }
  protocol::Answer answer = future.get();
  if (auto* expected = std::get_if<Expected>(&answer)) return std::move(*expected);
  const auto* unknown = std::get_if<protocol::Unknown>(&answer);
  throw ClientError(unknown != nullptr ? unknown->reason : "a node gave an answer of the wrong kind");
}

protocol::Ports Hub::find_ports(const protocol::Question& question, const Schema* expected,
                                const Facts& facts) {
  protocol::Ports found;
  try {
    found = ask<protocol::Ports>(question);
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError&) {
    // Its own node may not have heard that an `apply` has added that subscriber.
    if (!std::holds_alternative<protocol::FindSubscriber>(question)) throw;
    std::vector<protocol::Ports> others = ask_keepers_of_names(*this, question);
    if (others.empty()) throw;
    found = std::move(others.front());
  }
  if (expected != nullptr) {
    found = with_known_names(*this, question, std::move(found), *expected, facts);
    // The program's own version is all that a later change must keep.
    for (Schema& schema : found.schemas) schema.nodes = expected->nodes;
  }
  for (const protocol::PortEntry& port : found.ports) {
    if (port.shard >= topology().shards.size() ||
        port.schema >= std::min(found.schemas.size(), found.facts.size())) {
      throw ClientError("a node gave a malformed list of ports");
    }
  }
  return found;
}

protocol::Federates Hub::find_federates(const std::string& pattern) {
  return ask<protocol::Federates>(protocol::FindFederates{pattern});
}

std::shared_ptr<Hub> Hub::connect_again() {
  std::vector<std::string> addresses = addresses_;
  run([&] {
    for (NodeId node = 0; node < topology().nodes.size(); ++node) {
      const std::string address = topology().address_of(node).text();
      if (std::ranges::count(addresses_, address) == 0) addresses.push_back(address);
    }
  });
  return std::make_shared<Hub>(addresses, options_, awaits_, std::stop_token{}, thread_);
}

std::shared_ptr<Hub> Hub::successor() {
  if (next_ == nullptr) {
    const std::shared_ptr<Hub> made = connect_again();
    if (made->topology().federation != topology().federation ||
        made->topology().generation <= topology().generation)
      throw Unavailable("a node that has missed the change has answered first");
    made->clock_.succeed(clock_);
    const std::scoped_lock lock{successor_mutex_};
    if (!successor_) next_ = (successor_ = made).get();
  }
  return successor_;
}

Hub& Hub::latest() {
  Hub* hub = this;
  while (Hub* next = hub->next_) hub = next;
  return *hub;
}

Hub& Hub::current() {
  Hub* hub = this;
  while (hub->is_outdated()) hub = hub->successor().get();
  return *hub;
}

std::shared_ptr<Hub> current_hub(const std::shared_ptr<Hub>& hub) { return {hub, &hub->current()}; }

template <class Expected>
Expected Hub::ask_around(const protocol::Question& question) {
  std::string refusal;
  try {
    return ask<Expected>(question);
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError& error) {
    refusal = error.what();
  }
  const std::vector<protocol::NodeEntry> nodes = run([&] { return topology().nodes; });
  std::exception_ptr unheard;
  for (std::size_t turn = 0, first = last_to_tell_; turn < nodes.size(); ++turn) {
    const protocol::NodeEntry& node = nodes[last_to_tell_ = (first + turn) % nodes.size()];
    if (node.retired) continue;
    if (thread_gives_up.stop_requested()) throw Unavailable("it has been given up");
    try {
      return NodeCall{{node.host, node.port}, credentials_, 5s, topology().levels}.ask<Expected>(question);
    } catch (const Unavailable&) {
      unheard = std::current_exception();
    } catch (const ClientError& error) {
      if (refusal.size() < 300 && refusal.find(error.what()) == std::string::npos)
        refusal += fmt::format("; {}", error.what());
    }
  }
  if (unheard) std::rethrow_exception(unheard);
  throw ClientError(fmt::format("{} ({})", outdated_client, refusal));
}

protocol::GenerationEnded Hub::end_of(std::uint32_t generation, const std::string& session) {
  auto end = ask_around<protocol::GenerationEnded>(protocol::GetGenerationEnd{generation, session});
  if (!end.stop) throw ClientError(outdated_client);
  return end;
}

protocol::Ports Hub::find_ended_ports(const protocol::FindEndedPorts& question) {
  return ask_around<protocol::Ports>(question);
}

protocol::Messages Hub::read_missed(const protocol::GetMissed& question) {
  return ask_around<protocol::Messages>(question);
}

std::jthread keep_trying(std::function<bool()> attempt, std::function<void(const std::string&)> fail) {
  return std::jthread{[attempt = std::move(attempt), fail = std::move(fail)](const std::stop_token& stop) {
    thread_gives_up = stop;
    for (Duration rest{}; os::rest(rest, stop);) {
      try {
        if (attempt()) return;
        rest = 10ms;
      } catch (const Unavailable&) {
        rest = std::clamp<Duration>(2 * rest, 10ms, 1s);
      } catch (const ClientError& error) {
        return fail(error.what());
      }
    }
  }};
}

protocol::StoredPlan Hub::fetch_plan() { return ask<protocol::StoredPlan>(protocol::GetPlan{}); }

KnownNodes Hub::fetch_nodes() {
  return ask<protocol::NodeGossip>(protocol::NodeGossip{topology().plan}).known.value_or(KnownNodes{});
}

std::unique_ptr<LeaderLink> Hub::link_to(ShardId shard, LeaderLink::Handlers handlers, Carrier carrier) {
  handlers.troubled = [this](const std::string& trouble) { report(trouble); };
  handlers.clock = [this](const ClockSample& sample) { compare_clocks(sample); };
  directory_->await_exit(!exit_listeners_.empty());
  if (!tunnels_) tunnels_.emplace(*thread_, *directory_, options_.rehearse);
  return std::make_unique<LeaderLink>(
      io_, topology(), shard,
      LeaderLink::Options{.patience = options_.patience, .tunnels = &*tunnels_, .carrier = carrier},
      std::move(handlers));
}

void Hub::report(const std::string& trouble) {
  if (!options_.on_trouble || steady_now() < next_report_) return;
  next_report_ = instant_in(1s);
  options_.on_trouble(trouble);
}

void Hub::listen_for_exit(const void* owner, std::function<void(protocol::StopOutcome)> listener) {
  if (listener) {
    exit_listeners_[owner] = std::move(listener);
  } else {
    exit_listeners_.erase(owner);
  }
  directory_->await_exit(!exit_listeners_.empty());
}

}  // namespace tw::client
