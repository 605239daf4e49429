// Python modules behind their proxies, with no node around them.

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "module/load.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// It adds each message to its state, and answers with what the message says in Python.
constexpr std::string_view clerk = R"(
import ctypes, os, pathlib, sys
import tagwarden as tw
HERE = pathlib.Path(__file__).resolve().parent
TOP
class Clerk(tw.Federate):
    ask = tw.Input(str)
    answer = tw.Output(str)
    state: list[str]

    @tw.on(ask, writes=[answer])
    def reply(self, text):
        self.state.append(text)
        self.answer.set(str(eval(text)))
)";

class Proxies : public ::testing::Test {
 protected:
  /// A folder of kept code.
  fs::path keep(const std::string& top, std::map<std::string, std::string> files = {}) {
    const fs::path folder = scratch_.path() / std::to_string(++folders_);
    files["module.py"] = std::string{clerk}.replace(clerk.find("TOP"), 3, top);
    for (const auto& [name, text] : files) {
      fs::create_directories((folder / name).parent_path());
      std::ofstream{folder / name} << text;
    }
    return folder;
  }

  static std::unique_ptr<abi::Instance> create(const abi::Catalog& catalog) {
    constexpr std::array<std::uint32_t, 1> one{1};
    return catalog.find("Clerk")->create({.name = "clerk", .input_widths = one, .output_widths = one});
  }

  static std::string ask(abi::Instance& instance, const std::string& text) {
    const Bytes payload = to_bytes(text);
    const std::array inputs{abi::InputEvent{.payload = payload}};
    abi::Effects effects;
    instance.react({.fired = {.inputs = 1}, .inputs = inputs}, effects);
    return from_bytes<std::string>(effects.payload(effects.writes.at(0)));
  }

  static std::string ask(const fs::path& folder, const std::string& text) {
    return ask(*create(load_kept(read_kept(folder))), text);
  }

  ScratchDirectory scratch_;
  int folders_ = 0;
};

TEST_F(Proxies, InstancesOutliveChildrenThatAreKilledAtAnyPoint) {
  const abi::Catalog catalog = load_kept(read_kept(keep("")));
  std::array<std::unique_ptr<abi::Instance>, 3> clerks{create(catalog), create(catalog), create(catalog)};
  std::array<std::size_t, 3> letters{};
  std::array<std::pair<Bytes, std::size_t>, 3> saved{};
  std::mt19937 random{1};
  for (int round = 0; round < 400; ++round) {
    const std::size_t which = random() % clerks.size();
    abi::Instance& instance = *clerks.at(which);
    // Some are longer than the box, and than the turns that are kept between saves.
    const std::size_t padding = random() % 40 == 0 ? random() % 700'000 : 0;
    const std::string text = "os.getpid(), sum(map(len, self.state))" + std::string(padding, ' ');
    const std::string answer = ask(instance, text);
    ASSERT_EQ(std::stoul(answer.substr(answer.find(',') + 1)), letters.at(which) += text.size()) << round;
    auto& [state, letters_then] = saved.at(which);
    if (random() % 10 == 0) {
      instance.save(state = {});
      letters_then = letters.at(which);
    } else if (random() % 20 == 0 && !state.empty()) {
      instance.load(state, 1);
      letters.at(which) = letters_then;
    }
    if (random() % 25 == 0) ::kill(std::stoi(answer.substr(1)), SIGKILL);
  }
}

TEST_F(Proxies, OnlyACallThatAlsoEndsAFreshChildIsToBlame) {
  const abi::Catalog catalog = load_kept(read_kept(keep("DAMAGE = []")));
  const auto culprit = create(catalog);
  const auto victim = create(catalog);
  ask(*victim, "0");
  ask(*culprit, "DAMAGE.append(1)");
  EXPECT_EQ(ask(*victim, "os.abort() if DAMAGE else len(self.state)"), "2");
  for (const auto& [code, cause] : {std::pair{"ctypes.string_at(0)", "bad address.*in reply"},
                                    {"os.abort()", "it aborted.*in reply"},
                                    {"os._exit(0)", "it called exit"}}) {
    const auto offend = [&, text = code] { ask(*culprit, text); };
    EXPECT_THAT(offend, ThrowsMessage<std::runtime_error>(testing::ContainsRegex(cause)));
  }
  EXPECT_EQ(ask(*victim, "len(self.state)"), "3");
  EXPECT_EQ(ask(*culprit, "len(self.state)"), "2");
}

TEST_F(Proxies, VersionsShareNothing) {
  const std::string top = "import rates\nos.environ['PRICE'] = sys.price = rates.PRICE";
  const auto earlier = create(load_kept(read_kept(keep(top, {{"with/rates.py", "PRICE = '5'"}}))));
  const auto later = create(load_kept(read_kept(keep(top, {{"with/rates.py", "PRICE = '7'"}}))));
  const std::string ways = "os.environ['PRICE'] + sys.price + sys.modules['rates'].PRICE";
  EXPECT_EQ(ask(*earlier, ways), "555");
  EXPECT_EQ(ask(*later, ways), "777");
}

TEST_F(Proxies, AskingWhetherAChildIsReadyStartsItAndDoesNotWait) {
  const fs::path gate = scratch_.path() / "gate";
  const abi::Catalog catalog = load_kept(read_kept(keep(fmt::format(R"(
while os.path.exists("{}"): pass
class Printer(tw.Sink): pass)",
                                                                    gate.string()))));
  EXPECT_TRUE(is_ready(*catalog.find("Clerk")));
  std::ofstream{gate}.flush();
  for (int look = 0; look < 3; ++look) EXPECT_FALSE(is_ready(*catalog.find("Printer")));
  fs::remove(gate);
  while (!is_ready(*catalog.find("Printer"))) std::this_thread::sleep_for(std::chrono::milliseconds{5});
  EXPECT_NE(catalog.find("Printer")->create({}), nullptr);
}

TEST_F(Proxies, AModuleFollowsItsFolderWhenThatIsMoved) {
  const fs::path folder = keep("", {{"with/price", "7"}});
  const auto instance = create(load_kept(read_kept(folder)));
  ask(*instance, "0");
  fs::rename(folder, scratch_.path() / "moved");
  std::this_thread::sleep_for(std::chrono::milliseconds{2});
  EXPECT_EQ(ask(*instance, "(HERE / 'price').exists(), len(self.state)"), "(True, 2)");
}

TEST_F(Proxies, AnEarlierFormatsFilesAreFoundSideBySide) {
  const std::string rates = "import pathlib\nPRICE = pathlib.Path(__file__).with_name('price').read_text()";
  for (const std::string place : {"own-data", "read", "given"}) {
    const fs::path folder =
        keep("import lib.rates", {{"with/lib/rates.py", rates}, {place + "/lib/price", "7"}});
    EXPECT_EQ(ask(folder, "lib.rates.PRICE, os.listdir('lib')"), "('7', ['price', 'rates.py'])") << place;
  }
  EXPECT_EQ(ask(keep("", {{"given/price", "7"}, {"read/price", "5"}}), "open('price').read()"), "7");
}

TEST_F(Proxies, WhatAnEarlierFormatImportedFromElsewhereIsTakenFromItsCopy) {
  const fs::path today = keep("", {{"lib/rates.py", "PRICE = 7"}, {"rates.py", "PRICE = 7"}});
  for (const auto& [entry, kept] : {std::pair{today / "lib", "with/^/path/rates.py"},
                                    {today / "lib", "with/^/lib/rates.py"},
                                    {today / "lib", "with/lib/rates.py"},
                                    {today, "with/rates.py"},
                                    {fs::path{".."}, "with/^/^/rates.py"}}) {
    const std::string top = fmt::format("sys.path.insert(0, '{}')\nimport rates, csv", entry.string());
    EXPECT_EQ(ask(keep(top, {{kept, "PRICE = 5"}}), "rates.PRICE"), "5") << kept;
  }
}

TEST_F(Proxies, AFileThatAModuleOfFormat5WasGivenIsOnlyForItsHandlers) {
  const fs::path folder =
      keep("PRICE = (max((HERE / 'years').iterdir()) / 'price').read_text()\nassert os.path.exists('tax')",
           {{"own-data.kept", ""},
            {"own-data/years/2026/price", "5"},
            {"given/years/2027/price", "7"},
            {"given/years/2028/price", "9"},
            {"given/tax", "1"}});
  const auto instance = create(load_kept(read_kept(folder)));
  const std::string both = "PRICE + open('years/2027/price').read()";
  EXPECT_EQ(ask(*instance, both), "57");
  ::kill(std::stoi(ask(*instance, "os.getpid()")), SIGKILL);
  EXPECT_EQ(ask(*instance, both), "57");
}

TEST_F(Proxies, SoIsAnImportThatAnOlderTopLevelCanDoWithout) {
  const std::map<std::string, std::string> given{{"given/rates.py", "PRICE = 7"}};
  const std::string optional = "try:\n  from rates import PRICE\nexcept ImportError:\n  PRICE = 5";
  EXPECT_EQ(ask(keep(optional, given), "PRICE, __import__('rates').PRICE"), "(5, 7)");
  EXPECT_EQ(ask(keep("from rates import PRICE", given), "PRICE"), "7");
}

TEST_F(Proxies, ASinksTopLevelWithholdsNoFileFromTheFederates) {
  const abi::Catalog catalog = load_kept(
      read_kept(keep("try:\n  import rates\nexcept ImportError:\n  pass\nclass Printer(tw.Sink): pass",
                     {{"given/rates.py", ""}})));
  is_ready(*catalog.find("Printer"));
  EXPECT_EQ(ask(*create(catalog), "os.path.exists('rates.py')"), "True");
}

TEST_F(Proxies, DevicesThatMeanDifferentFilesByOneNameAreRefused) {
  const auto load_with = [&](const std::string& rates) {
    return load_for_devices(read_kept(keep("import rates", {{"with/rates.py", rates}})));
  };
  const abi::Catalog first = load_with("PRICE = 5");
  EXPECT_NE(first.interpreter, nullptr);
  EXPECT_EQ(ask(*create(load_with("PRICE = 5")), "os.getpid()"), std::to_string(::getpid()));
  EXPECT_THAT([&] { load_with("PRICE = 7"); }, ThrowsMessage<Error>(HasSubstr("rename one of them")));
}

}  // namespace
}  // namespace tw::module
