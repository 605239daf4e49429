#include "operate/why.hpp"

#include <fmt/core.h>

#include <numeric>
#include <set>
#include <thread>
#include <variant>

#include "base/printable.hpp"
#include "base/text.hpp"
#include "history/tenure_text.hpp"
#include "operate/text.hpp"

namespace tw::operate {
namespace {

constexpr std::size_t most_federates = 1000;
/// A sender that is only late is caught between its tag and its message at some of the looks.
constexpr int looks_at_late_sender = 8;

std::string heard_text(const Sighting& seen, const protocol::Awaited& input) {
  if (!input.ever_heard) return "never heard from";
  return fmt::format("silent for {}", rough(seen.shard.now - std::min(input.heard.time, seen.shard.now)));
}

std::string wait_text(const Sighting& seen, const protocol::Awaited& input) {
  const protocol::FederateStatus& federate = seen.federate;
  const std::string awaited = fmt::format(
      "{} ({}){}", input.source, heard_text(seen, input),
      federate.awaited_count > 1 ? " and " + count_of(federate.awaited_count - 1, "other input") : "");
  if (!federate.holds_event) return "has nothing to run until it hears from " + awaited;
  std::string text = fmt::format("has held tag {} for {}, waiting for {}", tw::to_text(federate.event),
                                 rough(seen.shard.now - federate.event.time), awaited);
  if (federate.maxwait == forever) return text;
  if (federate.event.time >= seen.shard.bound)
    return fmt::format("{}; its maxwait is {}", text, rough(federate.maxwait));
  return fmt::format(
      "{}; a lease from before a power cut binds its leader, so it waits past its maxwait for tags before {}",
      text, tw::to_text(seen.shard.bound));
}

std::string timeout_text(const Sighting& seen, const protocol::Awaited& input) {
  return fmt::format("has timed out {} {}, last {} ago, with {}; its maxwait is {}", input.source,
                     count_of(input.timeouts, "time"), rough(seen.shard.now - input.timed_out_at),
                     count_of(input.tardy, "tardy message"), rough(seen.federate.maxwait));
}

class Inquiry {
 public:
  Inquiry(Informant& informant, const WhyOptions& options) : informant_(informant), options_(options) {}

  Diagnosis run(const protocol::FederateEntry& entry) {
    Diagnosis diagnosis{.federate = entry.name, .state = "blocked"};
    const auto found = look(entry.shard, {.federate = entry.federate, .longer_than = options_.longer_than});
    if (const auto* seen = std::get_if<Sighting>(&found)) {
      if (seen->federate.holds_event) held_for_ = seen->shard.now - seen->federate.event.time;
      diagnosis.cause = examine(*seen, diagnosis.state);
    } else {
      chain_.push_back({.federate = entry.name, .shard = entry.shard, .text = "does not run"});
      diagnosis.cause = std::get<Cause>(found);
    }
    diagnosis.chain = std::move(chain_);
    return diagnosis;
  }

  /// How long the federate has held its tag.
  [[nodiscard]] Duration held_for() const { return held_for_; }

 private:
  [[nodiscard]] bool is_recent(const Sighting& seen, Time time) const {
    return time > seen.shard.now - options_.recent;
  }

  std::variant<Sighting, Cause> look(ShardId shard, const protocol::Explain& asked) {
    const client::Survey& survey = informant_.look_at(shard);
    const client::CopyState* leader = survey.shards.at(shard).leader();
    if (leader == nullptr) return why_leaderless(survey, shard);
    const std::string node = survey.nodes[leader->node].entry.name;
    if (auto told = informant_.explain(shard, leader->node, asked))
      return Sighting{std::move(*told), shard, node};
    return Cause{"takeover",
                 fmt::format("{} led shard {} a moment ago, but no longer answers for it", node, shard),
                 "Ask again.", node};
  }

  void add(const Sighting& seen, std::string waits_for, std::string text) {
    if (!seen.federate.holder.empty())
      text += fmt::format(" (its holder is {})", printable(seen.federate.holder));
    chain_.push_back({seen.federate.name, seen.shard_id, seen.node, std::move(waits_for), std::move(text)});
  }

  Cause end_at(const Sighting& seen, Cause cause) {
    const protocol::FederateStatus& federate = seen.federate;
    std::string text = federate.feed == protocol::Feed::federate ? "has not run" : "is an ingress port";
    if (federate.holds_event)
      text = fmt::format("has had {} due for {}", tw::to_text(federate.event),
                         rough(seen.shard.now - federate.event.time));
    if (federate.paid) text = "is up to date";
    add(seen, {}, text);
    return cause;
  }

  /// The federate that was asked about.
  std::optional<Cause> examine(const Sighting& seen, std::string& state) {
    const protocol::FederateStatus& federate = seen.federate;
    if (auto cause = why_held(seen, seen.shard.now - options_.longer_than)) return end_at(seen, *cause);
    if (federate.signed_off && (!federate.ended || federate.feed == protocol::Feed::federate)) {
      state = "signed_off";
      add(seen, {}, history::describe(*federate.signed_off) + ", so nobody waits for it");
      return std::nullopt;
    }
    const bool times_out =
        !federate.timed_out.empty() && is_recent(seen, federate.timed_out.front().timed_out_at);
    if (times_out && !federate.holds_event) {
      state = "timing_out";
      return follow_timeouts(seen, federate.timed_out.front());
    }
    if (!federate.ended && (federate.holds_event || !federate.awaited.empty())) {
      if (!federate.holds_event) state = "starved";
      visited_ = {federate.name};
      if (auto cause = follow_waits(seen, options_.longer_than)) return cause;
      return in_a_loop(seen);
    }
    if (federate.command_due < seen.shard.now - std::max(options_.longer_than, WhyOptions{}.longer_than)) {
      state = "starved";
      add(seen, {}, "gets no command");
      return why_uncommanded(seen);
    }
    if (federate.lag > Duration{} && !federate.ended) {
      state = "late";
      add(seen, {}, "is held back");
      return why_slow(seen);
    }
    if (is_recent(seen, federate.overran_at)) {
      state = "overrunning";
      add(seen, {}, fmt::format("had an overrun {} ago", rough(seen.shard.now - federate.overran_at)));
      return why_overran(seen);
    }
    state = federate.ended ? "ended" : "running";
    std::string text =
        federate.ended ? "has ended its stream" : "has no wait longer than " + rough(options_.longer_than);
    if (!federate.timed_out.empty()) text += "; it " + timeout_text(seen, federate.timed_out.front());
    add(seen, {}, text);
    return std::nullopt;
  }

  Cause in_a_loop(const Sighting& seen) {
    add(seen, seen.federate.awaited.front().source, wait_text(seen, seen.federate.awaited.front()));
    return {"unknown",
            fmt::format("no cause was found among {}: the waits go round a loop, or have just ended",
                        count_of(visited_.size(), "federate")),
            "Ask again. If it lasts, ask about the oldest waits in `tagwarden status`."};
  }

  /// Tries the inputs that are furthest behind. Nothing if each leads back, or to a sender that is on time.
  // NOLINTNEXTLINE(misc-no-recursion): `most_federates` bounds it.
  std::optional<Cause> follow_waits(const Sighting& seen, Duration longer_than) {
    if (seen.federate.awaited.empty() || (seen.federate.holds_event && seen.federate.lag > longer_than))
      return seen.federate.holds_event ? std::optional{end_at(seen, why_slow(seen))} : std::nullopt;
    for (const protocol::Awaited& input : seen.federate.awaited) {
      add(seen, input.source, wait_text(seen, input));
      if (auto cause = follow(seen, input, longer_than)) return cause;
      chain_.pop_back();
    }
    return std::nullopt;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  std::optional<Cause> follow(const Sighting& reader, const protocol::Awaited& input, Duration longer_than) {
    if (visited_.size() >= most_federates) return std::nullopt;
    longer_than += input.debt.delay.after;
    const auto found = look(input.shard, {.debt = input.debt, .longer_than = longer_than});
    if (const auto* cause = std::get_if<Cause>(&found)) return *cause;
    const auto& sender = std::get<Sighting>(found);
    // A message that is only a little late is on its way at most moments.
    if (!input.link_up || longer_than >= options_.longer_than) {
      if (auto cause = why_undelivered(sender, reader, input)) return end_at(sender, *cause);
    }
    if (sender.federate.paid || !visited_.insert(sender.federate.name).second) return std::nullopt;
    const Time horizon =
        std::max(sender.shard.now - longer_than, input.debt.needed.next().time + Duration{1});
    if (auto cause = why_held(sender, horizon)) return end_at(sender, *cause);
    return follow_waits(sender, longer_than);
  }

  Cause follow_timeouts(const Sighting& seen, const protocol::Awaited& input) {
    add(seen, input.source, timeout_text(seen, input));
    const bool judged = input.tardy_at >= input.timed_out_at - std::chrono::seconds{1};
    const bool blames_sender = input.verdict == history::Verdict::late_sender;
    const Duration overdue = std::min(seen.federate.maxwait, options_.longer_than) / 2;
    for (int looks = 0; looks < (!judged || blames_sender ? looks_at_late_sender : 0); ++looks) {
      visited_ = {seen.federate.name};
      if (auto cause = follow(seen, input, overdue)) return *cause;
    }
    const client::Survey& survey = informant_.look_at(input.shard);
    const client::CopyState* leader = survey.shards.at(input.shard).leader();
    if (leader == nullptr) return why_leaderless(survey, input.shard);
    const std::string& node = survey.nodes[leader->node].entry.name;
    if (judged) return why_tardy(seen, input, node);
    return {
        "late_sender",
        fmt::format("{} was late to say that it had nothing to send, and is up to date now", input.source),
        fmt::format("`tagwarden incidents` says more. If it goes on, give {} a longer maxwait or budget.",
                    seen.federate.name),
        node};
  }

  Informant& informant_;
  const WhyOptions& options_;
  std::vector<Link> chain_;
  std::set<std::string> visited_;
  Duration held_for_{};
};

/// A short wait often ends just as it is looked at, and then the sender that it was for is up to date, or the
/// thread has yet to run. So those causes count only if every look finds one.
Diagnosis look_past_passing_causes(Informant& informant, const protocol::FederateEntry& federate,
                                   const WhyOptions& options) {
  constexpr int most_looks = 16;
  constexpr Duration between_looks = std::chrono::milliseconds{30};
  constexpr Duration short_wait = std::chrono::seconds{2};
  for (int looks = 1;; ++looks) {
    Inquiry inquiry{informant, options};
    Diagnosis found = inquiry.run(federate);
    const bool may_pass =
        found.state == "blocked" && found.cause && inquiry.held_for() < short_wait &&
        (found.cause->kind == "in_transit" || found.cause->kind == "busy" || found.cause->kind == "unknown");
    if (!may_pass || looks == most_looks) return found;
    informant.pause(between_looks);
  }
}

/// The budget that `status` says this federate keeps missing.
std::optional<protocol::BudgetStanding> missed_budget(Informant& informant,
                                                      const protocol::FederateEntry& federate) {
  const client::CopyState* leader = informant.look_at(federate.shard).shards.at(federate.shard).leader();
  if (leader == nullptr) return std::nullopt;
  const std::vector<protocol::BudgetStanding>& budgets = leader->status->standing.budgets;
  const auto found = std::ranges::find_if(budgets, [&](const protocol::BudgetStanding& budget) {
    return std::ranges::binary_search(budget.missing, federate.federate);
  });
  return found == budgets.end() ? std::nullopt : std::optional{*found};
}

class LiveInformant final : public Informant {
 public:
  explicit LiveInformant(client::Operator& federation)
      : federation_(federation), survey_(federation.outline()) {}

  const client::Survey& look_at(ShardId shard) override {
    const client::ShardState& state = survey_.shards.at(shard);
    // A copy may say that another has moved. If none answers, all of them may have.
    while (ask(holders_of(state))) continue;
    if (std::ranges::none_of(state.copies, [](const auto& copy) { return copy.status.has_value(); })) {
      std::vector<NodeId> all(survey_.nodes.size());
      std::iota(all.begin(), all.end(), 0);
      ask(all);
    }
    return survey_;
  }

  std::optional<protocol::Explanation> explain(ShardId shard, NodeId leader,
                                               const protocol::Explain& asked) override {
    return federation_.explain(shard, leader, asked);
  }

  void pause(Duration span) override { std::this_thread::sleep_for(span); }

 private:
  static std::vector<NodeId> holders_of(const client::ShardState& shard) {
    std::vector<NodeId> nodes(shard.copies.size());
    std::ranges::transform(shard.copies, nodes.begin(), &client::CopyState::node);
    return nodes;
  }

  /// Returns whether any had not been asked before.
  bool ask(std::vector<NodeId> nodes) {
    std::erase_if(nodes, [this](NodeId node) { return !asked_.insert(node).second; });
    if (!nodes.empty()) federation_.update(survey_, nodes, true);
    return !nodes.empty();
  }

  client::Operator& federation_;
  client::Survey survey_;
  std::set<NodeId> asked_;
};

}  // namespace

Diagnosis why(Informant& informant, const protocol::FederateEntry& federate, const WhyOptions& options) {
  Diagnosis diagnosis = look_past_passing_causes(informant, federate, options);
  const auto budget = diagnosis.state == "running" ? missed_budget(informant, federate) : std::nullopt;
  if (!budget) return diagnosis;

  // Waits that are too short to count otherwise are then what matters.
  WhyOptions closer = options;
  closer.longer_than = std::min(options.longer_than, budget->within);
  for (int looks = 0; looks < looks_at_late_sender; ++looks) {
    Diagnosis closer_look = Inquiry{informant, closer}.run(federate);
    if (closer_look.cause && closer_look.cause->kind != "unknown") return closer_look;
  }
  diagnosis.state = "late";
  diagnosis.cause = {
      "budget_missed",
      fmt::format("{} keeps missing the {} of budget {}, and no single wait explains it", federate.name,
                  rough(budget->within), budget->name),
      "Look at the commit times and the load of the nodes on its path, or give it a longer budget."};
  return diagnosis;
}

Diagnosis why(client::Operator& federation, const std::string& name, const WhyOptions& options) {
  LiveInformant informant{federation};
  return why(informant, federation.locate(name), options);
}

nlohmann::ordered_json to_json(const Diagnosis& diagnosis) {
  using Json = nlohmann::ordered_json;
  const auto or_null = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  Json json{{"federate", diagnosis.federate},
            {"state", diagnosis.state},
            {"chain", Json::array()},
            {"cause", nullptr}};
  for (const Link& link : diagnosis.chain) {
    json["chain"].push_back({{"federate", link.federate},
                             {"shard", link.shard},
                             {"node", or_null(link.node)},
                             {"waits_for", or_null(link.waits_for)},
                             {"text", link.text}});
  }
  if (const auto& cause = diagnosis.cause) {
    json["cause"] = {{"kind", cause->kind},
                     {"node", or_null(cause->node)},
                     {"text", cause->text},
                     {"advice", cause->advice}};
  }
  return json;
}

std::string to_text(const Diagnosis& diagnosis) {
  std::string state = diagnosis.state;
  std::ranges::replace(state, '_', ' ');
  std::string text = fmt::format("{} {} {}\n\n", diagnosis.federate, state == "ended" ? "has" : "is", state);
  for (const Link& link : diagnosis.chain) {
    text += fmt::format("  {} (shard {}{}{}) {}\n", link.federate, link.shard,
                        link.node.empty() ? "" : " on ", link.node, link.text);
  }
  if (diagnosis.cause)
    text += fmt::format("\nCause: {}.\nTo do: {}\n", diagnosis.cause->text, diagnosis.cause->advice);
  return printable_lines(text);
}

}  // namespace tw::operate
