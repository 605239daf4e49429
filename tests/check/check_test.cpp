#include "cli/command.hpp"
#include "config/fixtures/loading.hpp"

namespace tw::cli {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;

class Check : public config::Loading {
 protected:
  /// Checks a file that has the fixture's module on its first line and `text` on its second.
  int check(const std::string& text, const std::string& flags) {
    const auto file = write("f.toml", "module = '" FIXTURE_MODULE "'\n" + text);
    CLI::App app;
    add_check(app);
    int status = 0;
    ::testing::internal::CaptureStdout();
    ::testing::internal::CaptureStderr();
    try {
      app.parse(fmt::format("check '{}' {}", file.string(), flags));
    } catch (const CLI::ParseError& error) {
      status = app.exit(error);
    }
    out_ = ::testing::internal::GetCapturedStdout();
    err_ = ::testing::internal::GetCapturedStderr();
    return status;
  }

  std::string out_;
  std::string err_;
};

TEST_F(Check, AGoodFileIsSummedUp) {
  EXPECT_EQ(check("federate.s = { type = 'Sensor', count = 4 }", "--nodes 2"), 0);
  EXPECT_THAT(out_, HasSubstr("f.toml is fine: 4 federates and 0 connections"));
  EXPECT_THAT(out_, EndsWith("on 2 nodes\n"));
  EXPECT_EQ(err_, "");
}

TEST_F(Check, AProblemGoesToStderrAndFails) {
  EXPECT_EQ(check("federate.s.type = 'Senser'", ""), 1);
  EXPECT_EQ(out_, "");
  EXPECT_THAT(err_, HasSubstr("f.toml:2: error: federate.s.type: the module has no type"));
}

TEST_F(Check, JsonListsTheProblems) {
  EXPECT_EQ(check("federate.s.type = 'Senser'", "--json"), 1);
  const auto verdict = nlohmann::json::parse(out_);
  EXPECT_EQ(verdict["ok"], false);
  ASSERT_EQ(verdict["problems"].size(), 1);
  EXPECT_EQ(verdict["problems"][0]["line"], 2);
}

TEST_F(Check, PinsNameTheNodesOfTheClusterFile) {
  const std::string pinned = "federate.s = { type = 'Sensor', pin = 'quay' }";
  const auto cluster = write("c.toml", "node = [{ name = 'quay', host = '127.0.0.1', port = 1 }]");
  const std::string flag = fmt::format("--cluster '{}'", cluster.string());
  EXPECT_EQ(check(pinned, flag + " --json"), 0);
  EXPECT_EQ(nlohmann::json::parse(out_)["federates"], 1);
  EXPECT_EQ(check(pinned, ""), 1);
  EXPECT_NE(check(pinned, flag + " --nodes 2"), 0);
  EXPECT_THAT(err_, HasSubstr("excludes"));
}

}  // namespace
}  // namespace tw::cli
