#include "module/load.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

std::filesystem::path fixture(const char* name) { return std::filesystem::path{FIXTURES} / name; }

TEST(Load, InstancesRunAfterTheCatalogIsGone) {
  const auto echo = load(fixture("good_module.so")).find("Echo")->create({});
  const Bytes payload = to_bytes(41);
  const abi::InputEvent input{.payload = payload};
  abi::Effects effects;
  echo->react({.fired = {.inputs = 1}, .inputs = {&input, 1}}, effects);
  ASSERT_EQ(effects.writes.size(), 1);
  EXPECT_EQ(from_bytes<int>(effects.payload(effects.writes[0])), 42);
}

TEST(Load, NamesWhatIsWrong) {
  for (const auto& [file, cause] :
       {std::pair{"missing.so", "No such file"},
        {"plain_library.so", "is not a Tagwarden module"},
        {"future_module.so", "ABI version 999"},
        {"misdeclared_module.so", "in the type Echo, the name 'in' is used twice"}}) {
    const auto path = fixture(file);
    EXPECT_THAT([&] { load(path); }, testing::ThrowsMessage<Error>(testing::AllOf(
                                         testing::HasSubstr(file), testing::HasSubstr(cause))));
  }
}

}  // namespace
}  // namespace tw::module
