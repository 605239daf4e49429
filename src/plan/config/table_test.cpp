// Tables as spreadsheets save them.

#include "config/fixtures/loading.hpp"

namespace tw::config {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr std::string_view carriers = R"([federate.c]
  type = "Carrier"
  rows = "m.csv"
  params = { name.column = "name", margin_mm.column = "margin", mass_t.column = "mass" })";

class Sheets : public Loading {
 protected:
  nlohmann::json read(std::string_view table) {
    write("m.csv", table);
    const Federation federation = load(carriers);
    nlohmann::json rows = nlohmann::json::array();
    for (FederateId id = 0; id < federation.federates.size(); ++id) rows.push_back(params(federation, id));
    return rows;
  }

  std::vector<std::string> refusal(std::string_view table) {
    write("m.csv", table);
    return problems(carriers);
  }
};

TEST_F(Sheets, EachFormGivesTheCleanFilesResult) {
  const auto clean = R"([{"name": "1,5", "margin_mm": 2000, "mass_t": 61.5},
                         {"name": "2.000", "margin_mm": 750, "mass_t": 58.125}])"_json;
  for (const char* table : {
           "name,margin,mass\n\"1,5\",2000,61.5\n2.000,750,58.125\n",
           "name,margin,mass\n\"1,5\",2000,\"61,5\"\n2.000,750,\"58,125\"\n",
           "\xEF\xBB\xBFname;margin;mass\r\n1,5;2000;61,5\r\n2.000;750;58,125\r\n;;\r\n",
           "name;margin;mass\n1,5;2000;61.5\n2.000;750;58.125\n",
           "name\tmargin\tmass\n1,5\t2 000\t61,50\n2.000\t0750\t5,8125E+01\n",
           "name;margin;mass\n1,5;2.000,00;61,5\n2.000;750,00;58,125\n",
           "sep=;\nname;margin;mass\n1,5;2000;61,5\n2.000;750;58,125\n",
           "\"SEP=|\"\r\nname|margin|mass\n1,5|2000|61,5\n2.000|750|58,125\n",
           "Fleet list;;\n\nname;margin;mass\n1,5;2000;61,5\n2.000;750;58,125\n",
           "sep=;\nFleet list, as of May\nName;Quay 4;\nname;margin;mass\n1,5;2000;61,5\n2.000;750;58,125\n",
           "\"The \"\"new\"\" fleet\"\nname;margin;mass;note, if any\n1,5;2000;61,5;\n2.000;750;58,125;\n",
       }) {
    EXPECT_NO_THROW(EXPECT_EQ(read(table), clean) << table) << table;
  }
}

TEST_F(Sheets, ATitleIsNoMemberEvenIfNoColumnIsRead) {
  for (const char* table : {"Fleet list;;\n\nname;x;y\na;1;2\n", "name,\na,a note\n", "name\n\na\n"}) {
    write("m.csv", table);
    EXPECT_EQ(load("federate.c = { type = 'Carrier', rows = 'm.csv' }").federates.size(), 1) << table;
  }
}

TEST_F(Sheets, ANoteOrATotalBelowTheTableIsNoMember) {
  EXPECT_THAT(refusal("name;margin;mass\na;1;2\n;;\nAs of May;;\n"),
              ElementsAre(AllOf(StartsWith("m.csv:4: "), HasSubstr("a note below"))));
  EXPECT_THAT(refusal("name;margin;mass\na;;2,5\nb;;1,125\nSumme;;3,625\n"),
              ElementsAre(HasSubstr("the total of those")));
  EXPECT_EQ(read("name;margin;mass\na;1;2\nb;;\n").size(), 2);
}

TEST_F(Sheets, TotalsAndNotesAreFoundInTheFormsThatSpreadsheetsGiveThem) {
  const std::string table = "id,name,margin,mass,zone\n1,a,500,1.3,n\n2,b,600,2.3,s\n";
  for (const char* ending : {",Total,1100,,", ",,1100,3.6,", "Total,,,,2", "9,Total,1,3.7,n",
                             "9,Totaal,1100,1,n", "9,Ergebnis:,1100,1,n", ",Subtotal,1100,,\n3,c,1,1,n"}) {
    EXPECT_THAT(refusal(table + ending),
                ElementsAre(AllOf(StartsWith("m.csv:4: "), HasSubstr("the total of"))))
        << ending;
  }
  for (const char* ending : {"Checked by Anna,,,,\nOn 5 January,,,,", "* in mm,,,,", "Checked by:,Anna,,,"}) {
    EXPECT_THAT(refusal(table + ",,,,\n" + ending),
                ElementsAre(AllOf(StartsWith("m.csv:5: "), HasSubstr("a note below"))))
        << ending;
  }
  EXPECT_THAT(refusal("name,margin,mass\nSumitomo,500,1\nb,700,5\nTotal fleet,1200,1\n"),
              ElementsAre(HasSubstr("the total of")));
  EXPECT_THAT(refusal("name,margin,mass\na,500,\nb,,5\n\nChecked by Anna,,\n"),
              ElementsAre(HasSubstr("a note below")));
  EXPECT_THAT(refusal("name,margin,mass\na,500,1\nTotal,500,1\n"), ElementsAre(HasSubstr("the total of")));
}

TEST_F(Sheets, MembersThatOnlyResembleTotalsOrNotesAreKept) {
  for (const char* rows :
       {"a,1,1\nb,2,2\nc,3,3", "a,1,1\n\nb,,\nc,,", "a,1,1\nb,2,5\nSumitomo,3,400",
        "max,100,1\nsum,100,1\nmin,100,1", "max,100,1\nsum,,1\nmin,100,1", "a,1,5\nb,2,5\nc,3,",
        "a,500,1\nb,600,5\nTotal,700,2", "Total 1,5,1\nTotal 2,5,1\nTotal 3,10,2", "a,1,1\nb,5,2\n\nc,3,",
        "a,1,1\n\"b\nb\",5,2\nc,,"}) {
    EXPECT_NO_THROW(EXPECT_EQ(read(fmt::format("name,margin,mass\n{}\n", rows)).size(), 3)) << rows;
  }
}

TEST_F(Sheets, AThousandsMarkIsRefusedAtAnyDepthAndInATableOfOneColumn) {
  write("lists.csv", "name;gains\na;[1, 2.000]\n");
  write("one.csv", "mass\n1.200\n950\n");
  for (const char* settings :
       {"type = 'Sensor', count = 2, params.seed.cycle = [2.000, 3]",
        "type = 'Sensor', params.gains = [1, 2.000]", "type = 'Sensor', params.cell = { row = 2.000 }",
        "type = 'Sensor', rows = [{ g = [2.000] }], params.gains.column = 'g'",
        "type = 'Sensor', rows = 'lists.csv', params.gains.column = 'gains'",
        "type = 'Carrier', rows = 'one.csv', params.mass_t.column = 'mass'"}) {
    EXPECT_THAT(problems(fmt::format("federate.c = {{ {} }}", settings)),
                ElementsAre(HasSubstr("thousands or a fraction")))
        << settings;
  }
  for (const char* settings :
       {"params.ratios = [2.000, 1.5]", "rows = [{ r = '[2.000, 1.5]' }], params.ratios.column = 'r'"}) {
    const Federation floats = load(fmt::format("federate.c = {{ type = 'Gearbox', {} }}", settings));
    EXPECT_EQ(params(floats, 0), R"({"ratios": [2.0, 1.5]})"_json) << settings;
  }
}

TEST_F(Sheets, ANumberThatCanBeReadInTwoWaysIsRefused) {
  for (const char* table :
       {"name,margin,mass\na,2.000,61\n", "name,margin,mass\na,\"2,000\",61\n",
        "name;margin;mass\na;2.000;61\n", "name;margin;mass\na;2000;61,500\n",
        "name;margin;mass\na;2000;61.500\n", "name;margin;mass\na;1;1,500\nb;1;1,5\nc;1;1.5\n"}) {
    EXPECT_THAT(refusal(table),
                ElementsAre(AllOf(StartsWith("m.csv:2: "), HasSubstr("thousands or a fraction"))))
        << table;
  }
  for (const char* settings : {"params.margin_mm = 2.000", "params.margin_mm = '2.000'", "count = 2.000",
                               "rows = [{ m = 2.000 }], params.margin_mm.column = 'm'"}) {
    EXPECT_THAT(problems(fmt::format("federate.c = {{ type = 'Carrier', {} }}", settings)),
                ElementsAre(HasSubstr("thousands or a fraction")))
        << settings;
  }
  const Federation plain =
      load("federate.c = { type = 'Carrier', params = { margin_mm = 2.0, mass_t = 2.000 } }");
  EXPECT_EQ(params(plain, 0), R"({"name": "", "margin_mm": 2, "mass_t": 2.0})"_json);
  EXPECT_EQ(read("name,margin,mass\na,2.0,2.000\n")[0],
            R"({"name": "a", "margin_mm": 2, "mass_t": 2.0})"_json);
}

TEST_F(Sheets, AHugeListInTheFederationFileIsRefusedBeforeItIsParsed) {
  std::string text = "params.gains = [";
  for (int item = 0; item < 5'000'000; ++item) text += "1,";
  EXPECT_THAT(problems(text + "]"), ElementsAre(HasSubstr("more than the limit of 5000000 keys and values")));
}

}  // namespace
}  // namespace tw::config
