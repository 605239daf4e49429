#pragma once

#include <functional>
#include <map>

#include "base/code_store.hpp"
#include "sim/timeline.hpp"

namespace tw::sim {

/// The name of the catalog that a cluster is made with.
inline constexpr CodeId first_module = 1;

/// One version of a federation's only module.
struct Module {
  CodeId id = unknown_code;
  abi::Catalog catalog;
};

inline CodeDigest digest_for(CodeId module) { return {module, {static_cast<std::uint8_t>(module)}}; }

/// A host's modules. A process must not outlast one that it has found.
struct Modules {
  /// A fetch, or a slow load.
  struct Delay {
    CodeId module = unknown_code;
    Time began{};
    Time ended{};
  };

  std::map<CodeId, abi::Catalog> kept;
  std::map<CodeId, abi::Catalog> stand_ins;
  std::vector<Delay> delays;
  bool fetches = true;
  Duration load_time{};

  /// A new folder has only the first.
  void wipe() {
    std::erase_if(kept, [](const auto& each) { return each.first != first_module; });
  }
};

/// What one process can run. It fetches a module only if it has been told the right digest.
class Code final : public CodeStore {
 public:
  using Fetch = std::function<std::optional<abi::Catalog>(CodeId)>;

  Code(Modules& modules, const Timeline& timeline, Fetch fetch)
      : modules_(modules), timeline_(timeline), fetch_(std::move(fetch)) {}

  /// For devices.
  [[nodiscard]] const abi::Catalog& catalog() const { return modules_.kept.at(first_module); }

  [[nodiscard]] CodeId first(std::string_view /*type*/) const override { return first_module; }
  Found find(CodeId module) override {
    fetch_if_missing(module);
    const auto found = modules_.kept.find(module);
    if (found == modules_.kept.end()) return {};
    const auto [ready, is_new] = ready_at_.try_emplace(module, timeline_.now() + modules_.load_time);
    if (is_new && modules_.load_time > Duration{})
      modules_.delays.push_back({module, timeline_.now(), ready->second});
    return timeline_.now() < ready->second ? Found{.is_loading = true} : Found{&found->second};
  }
  Found stand_in_for(CodeId module) override {
    const auto found = modules_.stand_ins.find(module);
    return {found == modules_.stand_ins.end() ? nullptr : &found->second};
  }
  std::optional<CodeDigest> digest_of(CodeId module) override {
    return modules_.kept.contains(module) ? std::optional{digest_for(module)} : std::nullopt;
  }
  void expect(const CodeDigest& module) override {
    if (module == digest_for(module.code)) fetched_at_.try_emplace(module.code, timeline_.now() + fetch_time);
    fetch_if_missing(module.code);
  }

 private:
  static constexpr Duration fetch_time = std::chrono::milliseconds{30};

  void fetch_if_missing(CodeId module) {
    const auto due = fetched_at_.find(module);
    if (!modules_.fetches || modules_.kept.contains(module) || due == fetched_at_.end() ||
        timeline_.now() < due->second)
      return;
    if (std::optional<abi::Catalog> catalog = fetch_(module)) {
      modules_.kept.emplace(module, std::move(*catalog));
      modules_.delays.push_back({module, due->second - fetch_time, timeline_.now()});
    }
  }

  Modules& modules_;
  const Timeline& timeline_;
  Fetch fetch_;
  std::map<CodeId, Time> ready_at_;
  std::map<CodeId, Time> fetched_at_;
};

}  // namespace tw::sim
