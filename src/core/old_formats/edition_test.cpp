#include "old_formats/edition.hpp"

#include <gmock/gmock.h>

#include "history/compressed.hpp"
#include "order/settings.hpp"
#include "storage/sim/sim_shelf.hpp"

namespace tw::old_formats {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct NoCode final : CodeStore {
  [[nodiscard]] CodeId first(std::string_view /*type*/) const override { return 1; }
  Found find(CodeId /*module*/) override { return {}; }
};

/// A ledger has a backlog of module 1, and module 2 from 1 s on. A port shares its shard.
class OldEdition : public testing::Test {
 protected:
  static ShardSpec ledger_and_port() {
    ShardSpec spec;
    spec.types = {{.name = "Ledger", .kind = abi::Kind::federate},
                  {.name = "Port", .kind = abi::Kind::ingress}};
    spec.federates.resize(2);
    spec.federates[0].params = {5};
    spec.federates[1].id = spec.federates[1].type = 1;
    return spec;
  }

  OldEdition() {
    state.schedules[0] = {{1}, {{history::at_once, {1}}, {1s, {2}}}};
    had.shared = {.modules = {{"Ledger", 2}}};
  }

  /// The spans that the shard takes from it.
  std::vector<std::string> hear(const std::vector<history::old::NewSettings>& stored, CodeId module) {
    const history::EditionPart part =
        upgraded(history::old::EditionPart{0, history::compress(to_bytes(stored))});
    std::vector<history::NewSettings> settings = order::unpack_settings(spec, part.packed);
    name_modules(settings, 9, {.modules = {{"Ledger", module}}}, state, had);
    std::vector<std::string> spans;
    for (const history::NewSettings& each : settings) {
      for (const history::Stretch& stretch : each.stretches) {
        const history::Binding& binding = stretch.binding.value();
        spans.push_back(fmt::format("{} by {} from {}", binding.params_or({5}).front(), binding.module,
                                    stretch.from == history::at_once ? -1 : stretch.from / 1s));
      }
    }
    return spans;
  }

  const ShardSpec spec = ledger_and_port();
  storage::SimShelf shelf;
  NoCode codes;
  order::State state{spec, {}, shelf, {}, &codes};
  history::ShardSettings had;
};

TEST_F(OldEdition, ThatAltersNoParamsAndNoModuleLeavesABacklogAlone) {
  EXPECT_THAT(hear({{.federate = 0, .version = 9, .params = {5}}, {.federate = 1, .version = 9}}, 2),
              IsEmpty());
}

TEST_F(OldEdition, GivesNewParamsToTheLatestModule) {
  state.schedules[0].apply({0, 2s, forever, {4}});  // A start brought it.
  EXPECT_THAT(hear({{.version = 9, .params = {7}, .from = 3s}}, 2), ElementsAre("7 by 4 from 3"));
}

TEST_F(OldEdition, GivesANewModuleAtTheCommonTag) {
  had.hold = {.from = 3s, .federates = {0}};
  EXPECT_THAT(hear({}, 3), ElementsAre("5 by 3 from 3"));
  EXPECT_THAT(hear({{.version = 9, .params = {7}, .from = 3s}}, 3), ElementsAre("7 by 3 from 3"));
}

}  // namespace
}  // namespace tw::old_formats
