#include <fmt/format.h>

#include "apply/billing.hpp"
#include "apply/coordinator.hpp"
#include "apply/mending.hpp"
#include "apply/shipping.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "change/compare.hpp"
#include "change/params.hpp"
#include "cli/connect.hpp"
#include "cli/running_leaders.hpp"
#include "config/load.hpp"
#include "config/select.hpp"
#include "folder/packed_file.hpp"
#include "model/member_name.hpp"
#include "model/name_table.hpp"
#include "module/load.hpp"
#include "order/binding.hpp"
#include "plan/lookup.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

struct MendOptions {
  ConnectOptions connect;
  std::string file;
  std::string pattern;
  bool with_params = false;
  bool reuses = false;
  bool json = false;
};

/// The file may be from before a stop, so only what concerns the stuck federates must fit the running plan.
class MendingFile {
 public:
  MendingFile(const std::string& file, const Plan& stored)
      : stored_(stored), loaded_(config::load_federation(file, stored.cluster, &stored)) {
    if (!loaded_.federation)
      throw Error("the federation file is refused:\n{}", config::describe(loaded_.problems));
    for (const FederateDecl& federate : loaded_.federation->federates) declared_[federate.name] = &federate;
  }

  [[nodiscard]] const abi::Catalog& catalog() const { return loaded_.catalog; }
  /// Null if the file has no such federate.
  [[nodiscard]] const FederateDecl* find(FederateId id) const {
    const auto found = declared_.find(apply::spec_of(stored_, id).name);
    return found == declared_.end() ? nullptr : found->second;
  }

  /// Throws Error unless the file's code can stand in that federate's schedule.
  [[nodiscard]] protocol::Mend::Cure cure_for(FederateId id, bool with_params) const {
    const auto [shard, position] = stored_.placements[id];
    const FederateSpec& planned = apply::spec_of(stored_, id);
    const abi::TypeInfo& info = apply::type_of(stored_, id);
    if (!order::has_schedule(stored_.shards[shard], planned))
      throw Error("{} is a device, which gets new code by `tagwarden apply` and `tagwarden restart`",
                  planned.name);
    const FederateDecl* declared = find(id);
    if (declared == nullptr || loaded_.federation->types[declared->type].name != info.name)
      throw Error("the file has no federate {} of the type {}", planned.name, info.name);
    const abi::Type& type = *loaded_.catalog.find(info.name);
    std::vector<change::Edit> edits = change::compare(info, type.info());
    std::ranges::move(
        change::compare(info.name, stored_.shards[shard].planned_facts(planned.type), facts_of(type)),
        std::back_inserter(edits));
    if (!edits.empty())
      throw Error("the file's {} does not fit the running one: {} ({})", info.name, edits[0].kind,
                  edits[0].detail);
    return {position, module::source_of(type)->id,
            with_params ? std::optional{declared->params} : std::nullopt};
  }

 private:
  const Plan& stored_;
  config::LoadedFederation loaded_;
  std::map<std::string_view, const FederateDecl*> declared_;
};

/// One file corrects one release. Throws Error.
apply::Cures choose_cures(const Plan& stored, const MendingFile& file, const std::vector<apply::Stuck>& stuck,
                          bool with_params) {
  apply::Cures cures;
  std::map<CodeId, const apply::Stuck*> firsts;  // By the module that they get.
  for (const apply::Stuck& each : stuck) {
    protocol::Mend::Cure& cure = cures[each.id] = file.cure_for(each.id, with_params);
    cure.stuck_in = each.module;
    const apply::Stuck& first = *firsts.try_emplace(cure.module, &each).first->second;
    if (first.module != each.module) {
      throw Error(
          "{} is stuck in the module {}, and {} in {}. Mend each with a file that corrects its own release",
          apply::spec_of(stored, first.id).name, code_name(first.module),
          apply::spec_of(stored, each.id).name, code_name(each.module));
    }
  }
  return cures;
}

/// A correction is new code. Code that has come before belongs to another release, or corrects one, and a
/// bill that it makes cannot be taken back. Throws Error.
void refuse_reuse_in_billing(const Plan& stored, const apply::Cures& cures, const apply::Nodes& nodes) {
  const std::vector<bool> billing = apply::find_billing(stored);
  std::set<CodeId> fresh;
  for (const auto& [id, cure] : cures) {
    if (!billing[id] || cure.stuck_in == cure.module || !fresh.insert(cure.module).second ||
        !nodes.have(cure.module))
      continue;
    throw Error(
        "{} is stuck in the module {}, and the file's module {} has come before, with another release or "
        "mend. It "
        "could charge these tags twice or never. Correct the files of the stuck release, or give --reuse if "
        "that "
        "module does bill as the stuck one was meant to",
        apply::spec_of(stored, id).name, code_name(cure.stuck_in.value_or(unknown_code)),
        code_name(cure.module));
  }
}

/// The shard that decides settings knows the enumerators that releases have added. A mend needs it only for
/// those.
void check_enumerators(const Plan& stored, std::span<const TypeFacts> migrated, const abi::Catalog& catalog,
                       const apply::Cures& cures, apply::Coordinator& coordinator) {
  std::map<std::string, TypeFacts> types;
  for (const auto& [id, cure] : cures) {
    const std::string& name = apply::type_of(stored, id).name;
    if (!types.contains(name)) types[name] = {name, facts_of(*catalog.find(name))};
  }
  const auto all = std::views::values(types);
  const std::vector<TypeFacts> code{all.begin(), all.end()};
  NameTable table{stored};
  table.add(migrated);
  if (!table.lacking(code).empty()) {
    if (!coordinator.read_edition())
      throw Unavailable(
          "the file's code has enumerators or fields that the plan has not, and the shard that knows of "
          "later ones is "
          "out of reach");
    table.add(coordinator.claims());
  }
  if (const std::vector<std::string> objections = table.objections(code); !objections.empty())
    throw Error("{}", objections.front());
  if (const std::vector<TypeFacts> added = table.lacking(code); !added.empty())
    throw Error("the file's {} has new enumerators or fields, which only `tagwarden apply` can bring",
                added.front().type);
}

std::string tags_text(const history::Rebind& span) {
  if (span.from == history::at_once)
    return span.until == forever ? "all its tags" : "its tags before " + to_text(span.until);
  return fmt::format("its tags from {}{}", to_text(span.from),
                     span.until == forever ? "" : " and before " + to_text(span.until));
}

/// Lists how each span has changed, and where it keeps other params than the file's.
Json describe_spans(const Plan& stored, const MendingFile& file, const apply::Mends& mends,
                    std::vector<apply::Difference>& lines) {
  Json spans = Json::array();
  for (const auto& [id, replaced] : mends.spans) {
    const FederateSpec& planned = apply::spec_of(stored, id);
    const Schema& schema = apply::type_of(stored, id).params;
    for (const auto& [before, span] : replaced) {
      const Bytes& old = before.params_or(planned.params);
      const Bytes& now = span.binding.params_or(planned.params);
      std::vector<change::ParamDifference> edits;
      if (old != now) edits = change::params_differences(schema, old, now);
      if (before.module != span.binding.module)
        edits.insert(edits.begin(), {"code", code_name(before.module), code_name(span.binding.module)});
      Json& json = spans.emplace_back(
          Json{{"federate", planned.name},
               {"from", span.from == history::at_once ? Json() : Json(tag_json(Tag{span.from}))},
               {"until", span.until == forever ? Json() : Json(tag_json(Tag{span.until}))},
               {"edits", Json::array()},
               {"kept", Json::array()}});
      for (const auto& [setting, was, is] : edits) {
        json["edits"].push_back({{"setting", setting}, {"before", was}, {"after", is}});
        lines.push_back({planned.name, fmt::format("for {}, {}", tags_text(span), setting), was, is});
      }
      if (now == file.find(id)->params) continue;
      for (const auto& [setting, kept, filed] :
           change::params_differences(schema, now, file.find(id)->params)) {
        json["kept"].push_back({{"setting", setting}, {"value", kept}, {"in_file", filed}});
        lines.push_back({planned.name, fmt::format("for {}, {} STAYS {}, though the file has {}",
                                                   tags_text(span), setting, kept, filed)});
      }
    }
  }
  return spans;
}

/// The operator vouches for the file, so they should know what else its results meet.
void remark_on_later_stages(const Plan& stored, const apply::Mends& mends) {
  const std::vector<bool> billing = apply::find_billing(stored);
  const change::Atlas atlas{stored};
  std::set<std::string_view> later;
  for (const auto& [id, spans] : mends.spans) {
    for (const FederateId reader : atlas.receivers(id)) {
      if (billing[id] && billing[reader] && !mends.spans.contains(reader))
        later.insert(bank_of(atlas.federate(reader).name));
    }
  }
  if (!later.empty())
    remark(fmt::format("The later stages, from {} on, keep the release that they had for those tags",
                       fmt::join(later, ", ")));
}

void mend(const MendOptions& options) {
  client::Operator federation = options.connect.as_operator();
  federation.pass_over_absent_nodes();
  const protocol::StoredPlan fetched = federation.fetch_plan();
  const auto stored = folder::unpack<Plan>(fetched.file, fetched.fingerprint, "the running plan");
  const MendingFile file{options.file, stored};
  const std::vector<FederateId> named = config::select(plan::federate_names(stored), options.pattern);
  const client::Survey survey = federation.survey();
  const std::vector<apply::Stuck> stuck =
      apply::find_stuck(stored, federation, survey, named, options.connect.timeout());
  if (stuck.empty())
    throw Error(
        "{} is not stuck. Only a federate that is in quarantine, lacks its module or is a failing sink can "
        "be mended",
        options.pattern);

  const apply::Cures cures = choose_cures(stored, file, stuck, options.with_params);
  std::set<CodeId> modules;
  for (const auto& [id, cure] : cures) modules.insert(cure.module);
  RunningLeaders leaders{federation};
  apply::Coordinator coordinator{stored, leaders, options.connect.timeout()};
  check_enumerators(stored, fetched.names, file.catalog(), cures, coordinator);
  const apply::Nodes nodes{survey, options.connect.identity(), options.connect.timeout()};
  if (!options.reuses) refuse_reuse_in_billing(stored, cures, nodes);
  if (const std::vector<std::string> objections = nodes.ship(file.catalog(), modules); !objections.empty())
    throw Unavailable("nothing was mended, since the module did not reach " + objections.front());

  const apply::Mends mends = apply::mend(stored, cures, leaders, options.connect.timeout());
  std::vector<apply::Difference> lines;
  Json result{{"spans", describe_spans(stored, file, mends, lines)},
              {"released", Json::array()},
              {"stuck", Json::array()}};
  if (!options.json) {
    for (const std::string& line : apply::summarize(lines)) fmt::print("{}\n", line);
  }
  remark_on_later_stages(stored, mends);
  if (!mends.unconfirmed.empty()) throw Unavailable(mends.unconfirmed.front());

  std::set<FederateId> failed;
  for (const auto& [id, tag, reason, module] :
       apply::await_recovery(stored, federation, stuck, options.connect.timeout())) {
    const std::string& name = apply::spec_of(stored, id).name;
    failed.insert(id);
    const char* how =
        mends.spans.contains(id) ? "is stuck again" : "has the file's code already, and is still stuck";
    if (tag && module != cures.at(id).module)
      how = "is now stuck in ANOTHER release, which needs a correction of its own";
    remark(fmt::format("{} {}{}: {}", name, how, tag ? ", at " + to_text(*tag) : "", reason));
    result["stuck"].push_back(
        {{"federate", name}, {"tag", tag ? Json(tag_json(*tag)) : Json()}, {"reason", reason}});
  }
  for (const apply::Stuck& each : stuck) {
    if (failed.contains(each.id)) continue;
    result["released"].push_back(apply::spec_of(stored, each.id).name);
    if (!options.json) fmt::print("released {}\n", apply::spec_of(stored, each.id).name);
  }
  if (options.json) fmt::print("{}\n", json_line(result));
  if (!failed.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_mend(CLI::App& app) {
  const auto options = std::make_shared<MendOptions>();
  CLI::App& command =
      *app.add_subcommand("mend", "Give other code to a federate that is stuck, and release it");
  command
      .add_option("federation", options->file,
                  "A federation file that corrects the release in which it is stuck")
      ->required()
      ->type_name("FILE");
  command.add_option("federate", options->pattern, "Its name, or a pattern such as 'guard[0..9]'")
      ->required();
  command.add_flag("--with-params", options->with_params,
                   "Give the file's params too, and only to the span of tags that is stuck");
  command.add_flag("--reuse", options->reuses,
                   "Allow billing a module that has come before, with another release or mend");
  command.add_flag("--json", options->json, "Print the result as JSON");
  options->connect.add_to(command, "10s", "How long to wait for each answer");
  command.footer(
      "It is for a federate that is in quarantine, lacks its module or is a failing sink. The file's module "
      "takes\n"
      "the place of the stuck step's for all the tags that had that, and each tag keeps its params. No "
      "other\n"
      "federate changes, so the file must correct that release, even if there is a later one.\n\n"
      "Example: tagwarden mend corrected.toml ledger --cluster cluster.toml\n\n"
      "Exit codes: 0 mended and released; 1 the file does not fit, or the federate is not stuck or is stuck "
      "again; 2 "
      "its shard is unavailable.");
  set_client_callback(command, [options] { mend(*options); });
}

}  // namespace tw::cli
