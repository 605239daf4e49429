#include "shard/recover/code_roll.hpp"

#include <algorithm>

#include "order/code.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_reports = std::chrono::seconds{1};
/// A copy that is down for longer holds no new code back.
constexpr Duration report_lasts = 5 * between_reports;

}  // namespace

CodeRoll::CodeRoll(const ShardSpec& spec, WorkerAddress self, CodeStore* codes, Network& network)
    : spec_(spec), codes_(codes), network_(network) {
  if (codes == nullptr || (spec.pinned && self != spec.copies.front())) return;
  for (const FederateSpec& federate : spec.federates) {
    const abi::TypeInfo& type = spec.types[federate.type];
    if (type.kind != abi::Kind::federate || type.python) continue;
    if (const CodeId code = codes->own(type.name); std::ranges::count(own_, code) == 0) own_.push_back(code);
  }
  started_with_ = own_;
  for (const abi::TypeInfo& type : spec.types) {
    const CodeId code = codes->own(type.name);
    if (code != unknown_code && std::ranges::count(started_with_, code) == 0) started_with_.push_back(code);
  }
  if ((own_.empty() && !spec.runs_python()) || spec.pinned) return;
  report_.offered = codes->stood_in_for();
  report_.offered.insert(report_.offered.end(), own_.begin(), own_.end());
  for (const WorkerAddress copy : spec.copies) {
    if (copy != self) peers_[copy];
  }
  withdraw_condemned();
}

void CodeRoll::on_report(WorkerAddress from, CodeReport report, Duration now) {
  if (!peers_.contains(from)) return;
  const auto is_offered = [&](CodeId code) { return std::ranges::count(report.offered, code) > 0; };
  peers_[from] = Peer{std::ranges::all_of(own_, is_offered), now};
  if (report.asks) send(from, false);
  if (!report.needed) return;
  needed_ = std::move(*report.needed);
  of_backlogs_ = std::move(report.of_backlogs);
  look_for_needed();
}

void CodeRoll::poll(std::optional<std::vector<CodeId>> needed, Duration now,
                    std::vector<CodeId> of_backlogs) {
  if (needed) {
    needed_ = *needed;
    of_backlogs_ = of_backlogs;
  }
  look_for_needed();
  const bool news = withdraw_condemned() || needed != report_.needed || of_backlogs != report_.of_backlogs;
  report_.of_backlogs = std::move(of_backlogs);
  report_.needed = std::move(needed);
  if (!news && now < report_at_) return;
  report_at_ = now + between_reports;
  for (const auto& [address, peer] : peers_) send(address, !peer);
}

bool CodeRoll::withdraw_condemned() {
  bool withdrawn = false;
  for (const CodeId code : own_) {
    const std::optional<std::string> reason = order::why_condemned(code);
    if (!reason) continue;
    refusal_ = fmt::format("federates keep the code that they have, since with the code {} {}",
                           code_name(code), *reason);
    withdrawn |= std::erase(report_.offered, code) > 0;
  }
  return withdrawn;
}

bool CodeRoll::is_agreed(Duration now) const {
  bool seconded = peers_.empty();
  for (const auto& [address, peer] : peers_) {
    if (!peer || now - peer->heard_at > report_lasts) continue;
    if (!peer->agrees) return false;
    seconded = true;
  }
  return seconded;
}

void CodeRoll::send(WorkerAddress to, bool asks) {
  if (!peers_.contains(to)) return;
  report_.asks = asks;
  network_.send(to, to_other_copy(Envelope::Kind::code, spec_.id, report_), nullptr);
}

// That loads it too, so a takeover does not have to.
void CodeRoll::look_for_needed() {
  const auto absent = std::ranges::find_if(
      needed_, [this](CodeId code) { return codes_->find_for_new_steps(code) == nullptr; });
  lacking_ = absent == needed_.end() ? std::nullopt : std::optional{*absent};
  unkept_.reset();
  for (const CodeId code : of_backlogs_) {
    if (!codes_->keeps(code)) unkept_ = code;
  }
}

}  // namespace tw::shard
