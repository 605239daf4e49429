"""The ways in which a user's CMake project finds Tagwarden."""

import json
import unittest

from scratch import BUILD, SOURCE, ScratchTest

CLIENT = """
#include <iostream>
#include <tagwarden/client.hpp>

struct Temperature { std::int32_t celsius; };

int main(int, char** arguments) {
  tw::Client client({arguments[1]}, {.identity = "tagwarden-data/keys/operator-admin.pem"});
  auto publisher = client.publisher({});
  try {
    publisher->port<Temperature>("nowhere");
  } catch (const tw::ClientError&) {
    std::cout << "refused\\n";
  }
  publisher->publish(publisher->port<Temperature>("target"), {23});
  publisher->flush();
  std::cout << client.subscribe<bool>({.ports = {"thermostat.heat"}})->next()->id() << '\\n';
}
"""


class CMakeTest(ScratchTest):
    def test_an_installation_that_was_moved_builds_a_module_and_a_client(self):
        self.shell(f"cmake --install '{BUILD}' --prefix \"$PWD/first\" && mv first 'the prefix'")
        self.use(self.folder / "the prefix")
        self.shell(f"grep -rF '{SOURCE}' 'the prefix/lib/cmake'", code=1)
        # A client that was built for an earlier release must not load this library.
        self.shell("ls 'the prefix'/lib/libtagwarden-client.so.0.1", code=2)
        self.shell("tagwarden new oven")
        self.folder /= "oven"
        (self.folder / "client.cpp").write_text(CLIENT)
        self.shell("""echo 'add_executable(client client.cpp)
                            target_link_libraries(client Tagwarden::client)' >> CMakeLists.txt
                      cmake -B build -DCMAKE_BUILD_TYPE=Debug -DCMAKE_EXPORT_COMPILE_COMMANDS=ON
                      cmake --build build -j2 --target federates client
                      grep -q -e -ffp-contract=off build/compile_commands.json""")
        up = self.start("tagwarden up federation.toml")
        self.assertTrue(any(line.startswith("ready") for line in up.stdout))
        status = json.loads(self.shell("tagwarden status --json --cluster */cluster.toml || true"))
        self.assertEqual(status["federation"], "oven")
        printed = self.shell(f"build/client {status['nodes'][0]['address']}")
        self.assertRegex(printed, "^refused\nthermostat.heat@")

    def test_fetch_content_brings_the_targets_and_none_of_our_tests(self):
        self.use(BUILD)
        self.shell(f"""
            tagwarden new oven
            mkdir origin && cd origin
            cp -r '{SOURCE}'/{{CMakeLists.txt,cmake,include,src,packaging,examples,tests,bench,python}} .
            git init -q -b main && git add . && git -c user.name=a -c user.email=a@b commit -qm Start""")
        self.environment["PATH"] = "/usr/bin:/bin"
        lists = self.folder / "oven/CMakeLists.txt"
        lists.write_text(lists.read_text().replace("find_package(Tagwarden 0.3 REQUIRED)", f"""
            include(FetchContent)
            FetchContent_Declare(Tagwarden GIT_REPOSITORY file://{self.folder}/origin GIT_TAG main)
            FetchContent_MakeAvailable(Tagwarden)
            add_executable(client EXCLUDE_FROM_ALL module.cpp)
            target_link_libraries(client Tagwarden::client)
            add_custom_target(check COMMAND Tagwarden::tagwarden check ../federation.toml)"""))
        self.shell("""cmake -G Ninja -S oven -B oven/build -DCMAKE_BUILD_TYPE=Debug
                      cmake --build oven/build --target federates""")
        targets = set(self.shell("ninja -C oven/build -t targets all | cut -d: -f1 | grep -v ^cm").split())
        self.assertEqual({name for name in targets if name.endswith("_test")}, {"federates_test"})
        self.assertEqual(targets & {"tagwarden", "hello", "port", "bench", "package"}, {"tagwarden"})
        self.assertIn("is fine", self.shell(f"'{BUILD}/bin/tagwarden' check oven/federation.toml"))

    def test_the_build_folder_stands_in_for_an_installation(self):
        self.use(BUILD)
        self.shell("mkdir oven && cd oven && tagwarden new . && cmake -B build")
        self.assertIn(f"={BUILD}/lib/cmake/Tagwarden", self.shell("cat oven/build/CMakeCache.txt"))

    def test_a_project_that_asks_for_an_earlier_version_finds_this_one(self):
        self.use(BUILD)
        self.shell("""tagwarden new oven && cd oven
                      sed -i 's/Tagwarden [0-9.]* REQUIRED/Tagwarden 0.0 REQUIRED/' CMakeLists.txt
                      cmake -B build""")

    def test_new_overwrites_nothing_and_refuses_a_bad_name(self):
        self.use(BUILD)
        self.shell("mkdir oven && touch oven/mine")
        self.assertIn("not an empty folder", self.shell("tagwarden new oven", code=1))
        self.assertIn("my oven", self.shell("tagwarden new 'my oven'", code=1))
        self.assertEqual(self.shell("find . -mindepth 1"), "./oven\n./oven/mine\n")


if __name__ == "__main__":
    unittest.main()
