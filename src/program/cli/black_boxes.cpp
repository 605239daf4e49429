#include "cli/black_boxes.hpp"

#include "black_box/desk.hpp"
#include "client/node_call.hpp"
#include "folder/files.hpp"
#include "folder/modules.hpp"
#include "os/system_clock.hpp"

namespace tw::cli {

std::vector<black_box::Source> black_boxes_of(const ConnectOptions& cluster) {
  const std::filesystem::path identity = cluster.identity();
  // An answer may take long, but that a node is silent shows sooner.
  const Duration roll_call = std::min<Duration>(cluster.timeout(), std::chrono::seconds{5});
  const client::Survey survey =
      client::Operator{cluster.addresses(), {.timeout = roll_call, .identity = identity}}.survey();
  const auto credentials = identity.empty() ? nullptr : std::make_shared<trust::Credentials>(identity);
  std::vector<black_box::Source> sources;
  for (const client::NodeState& node : survey.nodes) {
    if (node.is_gone) continue;
    const auto call =
        node.failure ? nullptr
                     : std::make_shared<client::NodeCall>(client::Address{node.entry.host, node.entry.port},
                                                          credentials, cluster.timeout());
    sources.push_back({node.entry.name, [call, failure = node.failure](const black_box::Request& request) {
                         if (failure) throw Unavailable("it is out of reach: " + *failure);
                         call->ask<protocol::Taken>(protocol::AskBlackBox{to_bytes(request)});
                         return call->download({}).value_or(Bytes{});
                       }});
  }
  return sources;
}

std::vector<black_box::Source> black_boxes_in(const std::vector<std::filesystem::path>& paths) {
  std::vector<black_box::Source> sources;
  const std::filesystem::path* other = nullptr;
  for (const std::filesystem::path& path : paths) {
    const std::vector<std::filesystem::path> boxes = black_box::boxes_at(path);
    if (boxes.empty()) other = &path;
    for (const std::filesystem::path& box : boxes)
      sources.push_back(
          {box, std::bind_front(&black_box::Desk::answer, std::make_shared<black_box::Desk>(box))});
  }
  if (other != nullptr && !sources.empty())
    throw Error("{} is not a black box, and holds none", other->string());
  return sources;
}

CLI::Option* add_wall_time(CLI::App& command, const std::string& name, const std::string& help,
                           std::function<void(WallTime)> take) {
  const auto read = [name, take = std::move(take)](const std::string& text) {
    try {
      take(parse_wall_time(text, os::wall_time()));
    } catch (const Error& error) {
      throw Error("{}: {}", name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, read, help)->type_name("TIME");
}

BlackBoxes::BlackBoxes(std::vector<black_box::Source> sources) : sources_(std::move(sources)) {
  for (const black_box::Source& source : sources_) {
    with_any({.sources = {&source}}, [&](const black_box::Source&) {
      const black_box::Contents contents = source.ask(black_box::GetContents{});
      marks_.insert(contents.marks.begin(), contents.marks.end());
      for (const folder::Identity& identity : contents.generations) {
        auto known = std::ranges::find(generations_, identity, &Generation::identity);
        if (known == generations_.end()) known = generations_.insert(known, {identity});
        if (std::ranges::count(known->sources, &source) == 0) known->sources.push_back(&source);
      }
      return true;
    });
  }
  if (generations_.empty()) throw Error("no black box has anything to read");
  std::ranges::sort(generations_, {}, [](const Generation& each) {
    return std::pair{each.identity.origin_ns, each.identity.generation};
  });
}

Plan BlackBoxes::plan_of(const Generation& generation) {
  std::optional<Plan> plan;
  with_any(generation, [&](const black_box::Source& source) {
    folder::write_file(scratch_.path() / folder::plan_file,
                       source.ask(black_box::GetPlan{generation.identity}));
    plan = folder::read_plan(scratch_.path(), generation.identity.plan_fingerprint);
    return true;
  });
  if (!plan) throw Error("no black box has the plan of generation {}", generation.identity.generation);
  return std::move(*plan);
}

change::StoredCode::Options BlackBoxes::code_of(const Generation& generation) {
  const auto fetch = [this, &generation](CodeId code) {
    with_any(generation, [&](const black_box::Source& source) {
      const std::optional<Bytes> file = source.ask(black_box::GetCode{generation.identity, code});
      if (file)
        folder::store_module(
            scratch_.path(),
            {code, folder::unpack<folder::CodeBundle>(*file, folder::bundle_seed, folder::bundle_name(code))
                       .files});
      return file.has_value();
    });
  };
  return {.folders = {scratch_.path()}, .fetch = fetch};
}

void BlackBoxes::warn(const std::string& text) {
  if (said_.insert(text).second) remark(text);
}

void BlackBoxes::with_any(const Generation& generation,
                          const std::function<bool(const black_box::Source&)>& work) {
  for (const black_box::Source* source : generation.sources) {
    try {
      if (work(*source)) return;
    } catch (const std::runtime_error& error) {
      warn(fmt::format("{}: {}", source->name, error.what()));
    }
  }
}

}  // namespace tw::cli
