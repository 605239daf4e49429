#include "config/fixtures/loading.hpp"

namespace tw::config {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class PortTypes : public Loading {
 protected:
  const std::string judges_ = "federate.a.type = 'Judge'\nfederate.b.type = 'Judge'\n";
};

TEST_F(PortTypes, ThatShareOnlyAShortNameAndAShapeAreNotConnected) {
  const auto both = ElementsAre(AllOf(HasSubstr("lidar::Verdict"), HasSubstr("drive::Verdict")));
  EXPECT_THAT(problems(judges_ + "connect = [{ from = 'a', to = 'b.felt' }]"), both);
  EXPECT_THAT(
      problems(judges_ + "ingress.gate = {}\n"
                         "connect = [{ from = 'gate', to = 'a.seen' }, { from = 'gate', to = 'b.felt' }]"),
      both);
  EXPECT_EQ(load(judges_ + "connect = [{ from = 'a', to = 'b.seen' }]").connections.size(), 1);
}

}  // namespace
}  // namespace tw::config
