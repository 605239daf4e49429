#include "audit/committed.hpp"

#include <gmock/gmock.h>

#include <array>

#include "tagwarden/codec.hpp"

namespace tw::audit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Disk {
  std::vector<Term> terms;  // Of entries 1, 2, ...
  Index first = 1;
  Index thin_before = 0;
  Index altered = 0;
  Term ballot_term = 0;
};

class FakeCopy final : public Copy {
 public:
  FakeCopy(std::string name, const Disk& disk) : name_(std::move(name)), disk_(disk) {}

  [[nodiscard]] std::string name() const override { return name_; }
  [[nodiscard]] std::optional<std::string> damage() const override { return std::nullopt; }
  Extent look(bool /*at_rest*/) override {
    return {disk_.first, disk_.terms.size(), disk_.terms.empty() ? 0 : disk_.terms.back(), disk_.ballot_term};
  }

  std::optional<storage::Entry> read(Index index) override {
    if (index < disk_.first || index > disk_.terms.size()) return std::nullopt;
    const bool thin = index < disk_.thin_before;
    const Term term = disk_.terms[index - 1];
    const Bytes payload = thin || index == disk_.altered ? Bytes{} : to_bytes(std::array{index, term});
    return storage::Entry{index, term, 1, thin, std::make_shared<Bytes>(payload)};
  }

 private:
  std::string name_;
  const Disk& disk_;
};

class Committed : public testing::Test {
 protected:
  std::vector<std::unique_ptr<Copy>> copies() const {
    std::vector<std::unique_ptr<Copy>> all;
    all.push_back(std::make_unique<FakeCopy>("a", a));
    all.push_back(std::make_unique<FakeCopy>("b", b));
    all.push_back(std::make_unique<FakeCopy>("c", c));
    return all;
  }

  /// Each new entry as "index/term".
  std::vector<std::string> read(bool at_rest = false) {
    std::vector<std::string> entries;
    reader.look(at_rest);
    while (const auto entry = reader.next())
      entries.push_back(std::to_string(entry->index) + (entry->thin ? "~" : "/") +
                        std::to_string(entry->term));
    return entries;
  }

  std::string violations() {
    std::string text;
    for (const Violation& violation : reader.finish().first) text += violation.text;
    return text;
  }

  Disk a;
  Disk b;
  Disk c;
  CommittedReader reader{0, copies(), 3, true};
};

TEST_F(Committed, NeverShowsATailThatIsTakenBack) {
  a.terms = {1, 1, 1};
  b.terms = {1};
  EXPECT_THAT(read(), ElementsAre("1/1"));
  b.terms = c.terms = {1, 2};
  EXPECT_THAT(read(), ElementsAre("2/2"));
  EXPECT_THAT(read(true), IsEmpty());
  EXPECT_EQ(violations(), "");
}

TEST_F(Committed, DistrustsAMajorityWhileANewerTermCouldReplaceIt) {
  a.terms = b.terms = {1, 2};
  c.terms = {1, 3};
  EXPECT_THAT(read(), IsEmpty());
  a.terms = b.terms = {1, 2, 4};
  EXPECT_THAT(read(), ElementsAre("1/1", "2/2", "3/4"));
  EXPECT_EQ(violations(), "");
}

TEST_F(Committed, DistrustsAMajorityThatALaterLeaderMade) {
  a.terms = b.terms = {1, 3};
  a.ballot_term = b.ballot_term = 5;
  c.terms = {1};  // It leads term 4, and its first entry is still to be written.
  EXPECT_THAT(read(), IsEmpty());
  a.terms = b.terms = c.terms = {1, 4, 6};
  EXPECT_THAT(read(), ElementsAre("1/1", "2/4", "3/6"));
  EXPECT_EQ(violations(), "");
}

TEST_F(Committed, SurvivesAWipeAndTakesTheBestLogAtRest) {
  a.terms = b.terms = {1, 1};
  c.terms = {1};
  EXPECT_THAT(read(), ElementsAre("1/1", "2/1"));
  a.terms.clear();
  b.terms.push_back(1);
  EXPECT_THAT(read(), IsEmpty());
  EXPECT_THAT(read(true), ElementsAre("3/1"));
  EXPECT_EQ(violations(), "");
}

TEST_F(Committed, PrefersWholeEntriesAndPassesOverTrimmedOnes) {
  a = {.terms = {1, 1, 1, 1}, .first = 2, .thin_before = 4};
  b = {.terms = {1, 1, 1, 1}, .first = 3};
  EXPECT_THAT(read(true), ElementsAre("2~1", "3/1", "4/1"));
  EXPECT_EQ(violations(), "");
}

TEST_F(Committed, ComparesACopyThatCatchesUpLater) {
  a.terms = b.terms = {1, 1};
  read();
  c = {.terms = {1, 1}, .altered = 1};
  read();
  read(true);
  EXPECT_EQ(violations(), "the copy on c differs from another");
}

TEST_F(Committed, CatchesACommittedEntryThatIsReplaced) {
  a.terms = b.terms = {1, 1};
  read();
  b.terms = c.terms = {1, 2};
  read();
  EXPECT_THAT(violations(), HasSubstr("committed in term 1, and replaced in term 2"));
}

TEST_F(Committed, CatchesACommittedEntryThatIsLost) {
  a.terms = b.terms = {1, 1};
  read();
  a.terms = b.terms = {1};
  read(true);
  EXPECT_THAT(violations(), HasSubstr("now no copy has it"));
}

}  // namespace
}  // namespace tw::audit
