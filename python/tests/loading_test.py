"""Imports are Python's own, and nodes and `replay` run the files that a module had when it was applied."""

import os
import py_compile
import shutil
import textwrap
import unittest

from local_cluster import BUILD, cluster_of, first, installed, tagwarden
from tagwarden import MessageRefused

MODULE = """
import tagwarden as tw
{top}

class {name}(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)
{members}

    @tw.on(ask, writes=[answer])
    def reply(self, number):
        {before}
        self.answer.set(str({answer}))
"""
BY_PATH = "import importlib, os, sys\nsys.path.insert(0, os.path.join(os.path.dirname(__file__), 'lib'))\n"


def module(answer, name="Road", top="", before="pass", members=""):
    return MODULE.format(answer=answer, name=name, top=textwrap.dedent(top), before=before,
                         members=textwrap.indent(textwrap.dedent(members), "    "))


class LoadingTest(unittest.TestCase):
    def create(self, files, types=("Road",), modules=("road.py",)):
        self.cluster = self.enterContext(cluster_of(
            f"module = {list(modules)}\ningress.gate = {{}}\n"
            + "".join(f'federate.{name}.type = "{name}"\n' for name in types)
            + "".join(f'[[connect]]\nfrom = "gate"\nto = "{name}"\n' for name in types)))
        self.modules = modules
        self.write(files)

    def write(self, files):
        """Each module gets all that is beside it."""
        self.cluster.write(files)
        mains = [self.cluster.folder / name for name in self.modules]
        self.cluster.declare(*sorted({each.name for main in mains for each in main.parent.glob("*")
                                      if each not in mains and each.suffix in ("", ".py", ".so")
                                      and each.name not in ("data", "__pycache__")}))

    def start(self):
        self.client = self.enterContext(self.cluster.start())

    def ask(self, name="Road", number=1):
        with self.client.subscribe(name) as answers, self.client.publisher() as publisher:
            publisher.port("gate").publish(number)
            publisher.flush()
            return first(answers, 1)[0].value

    def expect_replay(self):
        self.cluster.crash()
        replay = tagwarden("replay", self.cluster.data)
        self.assertEqual(replay.returncode, 0, replay.stdout)
        return replay.stdout

    def test_a_late_import_gets_the_applied_file(self):
        self.create({"road.py": module("tariff.CENTS + fees.night.CENTS", before="import tariff, fees.night"),
                     "tariff.py": "CENTS = 20", "elsewhere/night.py": "CENTS = 5"})
        (self.cluster.folder / "fees").symlink_to("elsewhere")
        self.write({})
        self.start()
        self.write({"tariff.py": "CENTS = 1000", "fees/night.py": "CENTS = 1000"})
        self.assertEqual(self.ask(), "25")
        self.expect_replay()

    def test_replayed_code_keeps_the_files_that_it_reached_by_way_of_the_path(self):
        top = BY_PATH + "import tariff\nfuel = importlib.import_module('fuel')"
        self.create({"road.py": module("tariff.CENTS + fuel.CENTS + fees.night.CENTS", top=top,
                                       before="import fees.night"),
                     "lib/tariff.py": "from rates import CENTS", "lib/rates.py": "CENTS = 100",
                     "lib/fuel.py": "CENTS = 20", "lib/fees/night.py": "CENTS = 3"})
        self.start()
        self.write({f"lib/{name}.py": "CENTS = 1000" for name in ("rates", "fuel", "fees/night")})
        self.assertEqual(self.ask(), "123")
        self.cluster.apply()
        self.assertEqual(self.ask(), "3000")
        self.expect_replay()

    def test_a_namespace_package_may_have_parts_in_several_folders_on_the_path(self):
        top = BY_PATH + "sys.path.insert(1, sys.path[0] + '2')\nfrom acme import length, tariff"
        self.create({"road.py": module("length.METRES * tariff.CENTS + acme.fees.night.CENTS", top=top,
                                       before="import acme.fees.night"),
                     "lib/acme/length.py": "METRES = 2", "lib2/acme/length.py": "METRES = 7",
                     "lib/acme/fees/night.py": "CENTS = 7", "lib2/acme/fees/night.py": "CENTS = 3",
                     "lib2/acme/fees/__init__.py": "", "lib2/acme/tariff.py": "CENTS = 10"})
        self.start()
        self.write({"lib2/acme/tariff.py": "CENTS = 1000"})
        self.assertEqual(self.ask(), "23")
        self.cluster.apply()
        self.assertEqual(self.ask(), "2003")
        self.expect_replay()

    def expect_new_code(self, before, after, change, gone=()):
        self.start()
        self.assertEqual(self.ask(), before)
        self.cluster.crash()
        self.start()
        for name in gone:
            (self.cluster.folder / name).unlink()
        self.write(change)
        self.cluster.apply()
        self.assertEqual(self.ask(), after)
        self.assertIn("2 steps, 2 messages compared", self.expect_replay())

    def test_replayed_code_gets_its_own_files_however_it_imports_them(self):
        top = BY_PATH + textwrap.dedent("""
            import importlib.util, pickle, pkgutil, pydoc
            def ways():
                exec("from f import CENTS", made := {})
                return [__import__("a").CENTS, pkgutil.resolve_name("b:CENTS"), pydoc.locate("c.CENTS"),
                        pickle.loads(b"cd\\nCENTS\\n."), pickle._loads(b"ce\\nCENTS\\n."), made["CENTS"],
                        importlib.import_module(".night", "g").CENTS,
                        2 if importlib.util.find_spec("h") else 1]
            AT_FIRST = ways()""")
        names = [*"abcdef", "g/night"]
        self.create({"road.py": module("set(AT_FIRST + ways())", top=top)}
                    | {f"lib/{name}.py": "CENTS = 1" for name in names})
        self.expect_new_code("{1}", "{2}", {f"lib/{name}.py": "CENTS = 2" for name in [*names, "h"]})

    def test_replayed_code_keeps_what_it_imports_by_links_to_other_folders(self):
        top = textwrap.dedent("""
            import pathlib, sys
            ROOT = pathlib.Path(__file__).parent
            sys.path += [str(ROOT / "common"), str(ROOT / "a/src"), str(ROOT / "b/src")]
            import tariff, shared.fuel
            from acme import left, right""")
        names = "common/tariff", "common/late", "shared/fuel", "a/src/acme/left", "b/src/acme/right"
        answer = "{each.CENTS for each in (tariff, late, shared.fuel, left, right)}"
        self.create({"app/road.py": module(answer, top=top, before="import late")}, modules=["app/road.py"])
        for folder in "common", "shared", "a", "b":
            (self.cluster.folder / "app" / folder).symlink_to(f"../{folder}")
        self.write({f"{name}.py": "CENTS = 1" for name in names})
        self.expect_new_code("{1}", "{2}", {f"{name}.py": "CENTS = 2" for name in names})

    def test_an_import_from_outside_the_modules_folder_is_refused(self):
        top = "import os, sys\nsys.path.insert(0, os.path.dirname(__file__) + '/../lib')\nimport tariff"
        self.create({"app/road.py": module(0, top=top), "lib/tariff.py": ""}, modules=["app/road.py"])
        self.expect_refusal(f"it may not read {self.cluster.folder}/lib")

    def test_modules_and_versions_each_have_an_extension_that_can_be_loaded_only_once(self):
        self.create({"road.py": module("gauge.Gauge().mm", top="import gauge"),
                     "rail.py": module("gauge.Gauge().mm", "Rail", "import gauge")},
                    ["Road"], ["road.py", "rail.py"])
        self.add_extension(".")
        self.expect_new_code("1435", "-1435", {"road.py": module("-gauge.Gauge().mm", top="import gauge")})

    def add_extension(self, package, name="gauge"):
        shutil.copy(BUILD / f"python/tests/{name}.so", self.cluster.folder / package)
        self.write({})

    def test_a_package_that_holds_an_extension_is_kept(self):
        pricing = textwrap.dedent("""
            from kinds import Kind
            from .gauge import Gauge
            def cents(kind):
                import tariff
                return kind is Kind.DRY, tariff.CENTS, %d""")
        self.create({"road.py": module("pricing.cents(kinds.Kind.DRY)",
                                       top=BY_PATH + "import pricing, kinds"),
                     "lib/kinds.py": "import enum\nKind = enum.Enum('Kind', 'DRY')",
                     "lib/pricing/__init__.py": pricing % 1, "lib/tariff.py": "CENTS = 1"})
        self.add_extension("lib/pricing")
        self.expect_new_code("(True, 1, 1)", "(True, 2, 2)",
                             {"lib/tariff.py": "CENTS = 2", "lib/pricing/__init__.py": pricing % 2})

    def test_two_modules_may_mean_different_files_by_one_name(self):
        self.create({}, ["Rail", "Road"], ["Rail/main.py", "Road/main.py"])
        for name, cents in ("Rail", 1), ("Road", 2):
            self.write({f"{name}/main.py": module("10 * track.rates.CENTS + late.CENTS", name,
                                                  "import track.rates, track.bound", "import late"),
                        f"{name}/track/__init__.py": "", f"{name}/track/rates.py": f"CENTS = {cents}",
                        f"{name}/late.py": f"CENTS = {cents}"})
            self.add_extension(f"{name}/track", "bound")
        self.start()
        self.assertEqual([self.ask("Rail"), self.ask("Road")], ["11", "22"])

    def expect_refusal(self, *parts):
        checked = tagwarden("check", self.cluster.file)
        self.assertEqual(checked.returncode, 1, checked.stdout)
        for part in parts:
            self.assertIn(part, checked.stdout)

    def test_a_file_with_the_name_of_one_that_python_has_loaded_is_refused(self):
        self.create({"road.py": module(0, top="from signal import Level"), "signal.py": "class Level: pass"})
        self.expect_refusal(f"{self.cluster.folder}/signal.py", "rename the file")

    def test_an_import_by_a_name_that_only_a_handler_knows_gets_the_applied_file(self):
        self.create({"road.py": module("importlib.import_module(f'tariff{number}').CENTS", top=BY_PATH),
                     "lib/tariff1.py": "CENTS = 20", "lib/tariff2.py": "CENTS = 20"})
        self.start()
        self.assertEqual(self.ask(), "20")
        self.write({"lib/tariff2.py": "CENTS = 1000"})
        self.assertEqual(self.ask(number=2), "20")

    def test_only_declared_files_are_kept(self):
        self.create({"road.py": module(0, top="from fees import night"), "script.py": "",
                     "fees/night.py": "", "fees/scratch.py": ""})
        self.cluster.declare("fees/night.py")
        self.start()
        self.assertEqual({each.name for each in self.cluster.data.glob("*/code/**/*.py")},
                         {"module.py", "night.py"})

    def test_a_recovery_calls_no_reaction_whatever_code_the_steps_ran(self):
        members = """
            state: int
            def initial(self):
                return 0"""
        book = "self.state += number * runpy.run_path(os.path.dirname(__file__) + '/rule.py')['CENTS']"
        self.create({"road.py": module("self.state", top="import os, runpy", before=book, members=members)})
        for run in range(1, 5):
            self.write({"rule.py": f"CENTS = {10 ** run}"})
            self.start()
            self.assertEqual([self.ask(), self.ask()], [f"{n}{'2' * (run - 1)}0" for n in (1, 2)])
            self.cluster.crash()
        verified = tagwarden("verify", self.cluster.data)
        self.assertEqual(verified.returncode, 0, verified.stdout)

    def test_rounding_that_a_handlers_import_sets_holds_for_each_federate_and_after_a_crash(self):
        answer = "decimal.Decimal('12.5').quantize(1)"
        before = "if number == 1: import money"
        self.create({"road.py": module(answer, top="import decimal", before=before)
                     + module(answer, "Rail", before=before, members="state: int"),
                     "money.py": "import decimal\ndecimal.getcontext().rounding = decimal.ROUND_HALF_UP"},
                    ["Road", "Rail"])
        for numbers in {2: "12", 1: "13"}, {2: "13"}:
            self.start()
            with self.client.subscribe("Road", "Rail") as answers, self.client.publisher() as publisher:
                for number, expected in numbers.items():
                    publisher.port("gate").publish(number)
                    self.assertEqual([each.value for each in first(answers, 2)], [expected] * 2)
            self.expect_replay()

    def test_replayed_code_finds_no_file_in_a_folder_that_had_none(self):
        top = BY_PATH + textwrap.dedent("""
            import glob, pathlib, pkgutil
            HERE = pathlib.Path(__file__).parent
            try:
                from tariff import CENTS
            except ImportError:
                CENTS = 1
            FOUND = [*pkgutil.iter_modules([str(HERE / "a")]), *HERE.glob("b/*.py"),
                     *glob.glob(f"{HERE}/c/*.py"), *filter(os.path.exists, [HERE / "d.py"])]
            assert CENTS == 2 or not FOUND""")
        self.create({"road.py": module("CENTS", top=top), "c/notes.txt": ""})
        self.expect_new_code("1", "2", {f"{name}.py": "CENTS = 2"
                                        for name in ("lib/tariff", "a/a", "b/b", "c/c", "d")})

    def test_replayed_code_lists_the_plugins_that_it_had_in_its_own_folder(self):
        top = BY_PATH.replace("'lib'", "''") + textwrap.dedent("""
            import pkgutil
            FEES = {each.name: importlib.import_module(each.name).CENTS
                    for each in pkgutil.iter_modules([sys.path[0]]) if each.name.startswith("fee_")}""")
        self.create({"app/road.py": module("FEES", top=top), "app/fee_toll.py": "CENTS = 1"},
                    modules=["app/road.py"])
        self.expect_new_code("{'fee_toll': 1}", "{'fee_fuel': 2}", {"app/fee_fuel.py": "CENTS = 2"},
                             gone=["app/fee_toll.py"])

    def test_replayed_code_finds_its_own_files_in_sys_modules(self):
        top = BY_PATH + textwrap.dedent("""
            import tariff, fees.night
            from sys import modules
            sys.dont_write_bytecode = True
            def ways():
                assert sys.modules[__name__].ways is ways and sys.modules["os"] is os and "no" not in modules
                return [sys.modules["tariff"].CENTS, modules.get("fees.night").CENTS,
                        dict(sys.modules)["tariff"].CENTS]
            AT_FIRST = ways()""")
        names = "lib/tariff.py", "fees/night.py"
        self.create({"road.py": module("set(AT_FIRST + ways())", top=top)}
                    | dict.fromkeys(names, "CENTS = 1"))
        self.expect_new_code("{1}", "{2}", dict.fromkeys(names, "CENTS = 2"))

    def test_replay_runs_the_kept_files_of_an_absolute_entry(self):
        self.create({"app/lib/tariff.py": "CENTS = 1"}, modules=["app/road.py"])
        app = self.cluster.folder / "app"
        top = f"import sys\nsys.path.append('{app}/lib')\nimport tariff"
        self.write({"app/road.py": module("tariff.CENTS", top=top)})
        self.expect_new_code("1", "2", {"app/lib/tariff.py": "CENTS = 2"})

    def test_a_namespace_package_has_its_parts_wherever_and_whenever_python_would_find_them(self):
        top = BY_PATH + textwrap.dedent("""
            import acme.beside, acme.first, acme.installed.rates
            sys.path.append(sys.path[0] + "2")
            import acme.later, old.first, old.later""")
        answer = ("({each.CENTS for each in (acme.beside, acme.first, acme.later, old.first, old.later)},"
                  " acme.installed.rates.__name__)")
        names = "acme/beside", "lib/acme/first", "lib2/acme/later", "lib/old/first", "lib2/old/later"
        joined = "__path__ = __import__('pkgutil').extend_path(__path__, __name__)"
        self.create({"road.py": module(answer, top=top), "lib/old/__init__.py": joined,
                     "lib2/old/__init__.py": joined} | {f"{name}.py": "CENTS = 1" for name in names})
        self.enterContext(installed({"acme/installed/__init__.py": "", "acme/installed/rates.py": ""}))
        self.expect_new_code("({1}, 'acme.installed.rates')", "({2}, 'acme.installed.rates')",
                             {f"{name}.py": "CENTS = 2" for name in names})

    def test_a_package_on_the_path_comes_before_a_folder_of_its_name(self):
        top = BY_PATH.replace("'lib'", "'acme'") + "import acme"
        self.create({"road.py": module("acme.CENTS", top=top), "acme/acme/__init__.py": "CENTS = 1"})
        self.expect_new_code("1", "2", {"acme/acme/__init__.py": "CENTS = 2"})

    def test_a_file_on_the_path_that_a_library_imports_first_runs_once(self):
        top = BY_PATH + "import pickle\nRate = pickle.loads(b'ctariff\\nRate\\n.')\nimport tariff"
        self.create({"road.py": module("Rate is tariff.Rate", top=top), "lib/tariff.py": "class Rate: pass"})
        self.start()
        self.assertEqual(self.ask(), "True")

    def test_a_companion_goes_by_its_plain_name_for_every_module_of_its_folder(self):
        top = "import gettext, importlib.util, pickle, tariff\ngettext.install('port')"
        answer = ("(importlib.util.find_spec('tariff').name, tariff.Rate.__module__, _('paid'),"
                  " pickle.loads(b'ctariff\\nRate\\n.') is tariff.Rate)")
        self.create({"road.py": module(answer, top=top), "rail.py": module(answer, "Rail", top),
                     "tariff.py": "class Rate: pass"}, ["Road", "Rail"], ["road.py", "rail.py"])
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")], ["('tariff', 'tariff', 'paid', True)"] * 2)

    def test_a_module_cannot_import_what_only_another_has_beside_it(self):
        self.create({"a/road.py": module(0, top="import tariff"), "a/tariff.py": "",
                     "b/rail.py": module(0, "Rail", "import tariff")}, ["Road"], ["a/road.py", "b/rail.py"])
        self.expect_refusal("rail.py", "No module named 'tariff'")

    def test_rounding_that_initial_sets_holds_for_that_federate_alone(self):
        members = """
            state: int
            def initial(self):
                decimal.getcontext().rounding = decimal.ROUND_HALF_UP
                return 0"""
        answer = "decimal.Decimal('0.125').quantize(decimal.Decimal('0.01'))"
        top = "import decimal\ndecimal.getcontext().prec = 20"
        self.create({"road.py": module(answer, top=top, members=members) + module(answer, "Rail")},
                    ["Road", "Rail"])
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")], ["0.13", "0.12"])

    def test_a_folder_of_scripts_hides_no_installed_package(self):
        self.create({"road.py": module("json.dumps([1])", top="import json"), "json/tidy.py": ""})
        self.start()
        self.assertEqual(self.ask(), "[1]")

    def test_bytecode_that_lies_beside_it_is_not_run(self):
        self.create({"road.py": module(25)})
        file = self.cluster.folder / "road.py"
        py_compile.compile(file)
        written = file.stat().st_mtime_ns
        self.write({"road.py": module(40)})
        os.utime(file, ns=(written, written))
        self.start()
        self.assertEqual(self.ask(), "40")

    def test_what_the_top_level_sets_for_its_thread_holds_in_its_handlers_alone(self):
        answer = "decimal.Decimal('0.125').quantize(decimal.Decimal('0.01'))"
        half_up = "import decimal\ndecimal.getcontext().rounding = decimal.ROUND_HALF_UP"
        self.create({"road.py": module(answer, top=half_up),
                     "rail.py": module(answer, "Rail", "import decimal")},
                    ["Road", "Rail"], ["road.py", "rail.py"])
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")], ["0.13", "0.12"])
        self.expect_replay()

    def test_rounding_that_a_companion_sets_holds_for_each_module_that_imports_it(self):
        answer = "(decimal.Decimal('0.125').quantize(decimal.Decimal('0.01')), decimal.getcontext().prec)"
        self.create({"road.py": module(answer, top="import decimal, rates\ndecimal.getcontext().prec = 9"),
                     "rail.py": module(answer, "Rail", "import decimal, rates"), "rates.py": "import money",
                     "money.py": "from decimal import *\ngetcontext().rounding = ROUND_HALF_UP"},
                    ["Road", "Rail"], ["road.py", "rail.py"])
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")],
                         ["(Decimal('0.13'), 9)", "(Decimal('0.13'), 28)"])
        self.expect_replay()

    def test_a_companion_that_runs_for_each_module_changes_no_shared_one(self):
        answer, top = "sum(tariff.SURCHARGES)", "import fuel, tariff"
        self.create({"road.py": module(answer, top=top), "rail.py": module(answer, "Rail", top),
                     "fuel.py": "import decimal, tariff\ndecimal.getcontext()\ntariff.SURCHARGES.append(5)",
                     "tariff.py": "SURCHARGES = []"}, ["Road", "Rail"], ["road.py", "rail.py"])
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")], ["5", "5"])

    def test_a_third_module_sees_one_copy_of_a_file_that_the_second_ran_again(self):
        self.create({"road.py": module(0, top="import kinds"),
                     "rail.py": module(0, "Rail", "import money, rules"),
                     "ship.py": module("rules.Level is kinds.Level", "Ship", "import kinds, rules"),
                     "kinds.py": "class Level: pass", "rules.py": "from kinds import Level",
                     "money.py": "import decimal, kinds\ndecimal.getcontext().prec = 12"},
                    ["Road", "Rail", "Ship"], ["road.py", "rail.py", "ship.py"])
        self.start()
        self.assertEqual(self.ask("Ship"), "True")

    def test_a_later_module_gets_the_same_copy_of_a_file_by_name(self):
        answer = ("{kinds.Level, importlib.import_module('rules').Level,"
                  " pickle.loads(b'ckinds\\nLevel\\n.')} == {rules.Level}")
        self.create({"road.py": module(0, top="import money, rules"),
                     "rail.py": module(answer, "Rail", "import importlib, pickle, kinds, rules"),
                     "kinds.py": "class Level: pass", "rules.py": "from kinds import Level",
                     "money.py": "import decimal, kinds\ndecimal.getcontext().prec = 12"},
                    ["Road", "Rail"], ["road.py", "rail.py"])
        self.start()
        self.assertEqual(self.ask("Rail"), "True")

    def test_rounding_that_an_installed_package_sets_holds_for_each_module_and_for_earlier_code(self):
        answer, top = "decimal.Decimal('0.125').quantize(decimal.Decimal('0.01'))", "import decimal, money"
        self.create({"road.py": module(answer, top=top), "rail.py": module(answer, "Rail", top)},
                    ["Road", "Rail"], ["road.py", "rail.py"])
        self.enterContext(installed(
            {"money.py": "import decimal\ndecimal.getcontext().rounding = 'ROUND_HALF_UP'"}))
        self.start()
        self.assertEqual([self.ask("Road"), self.ask("Rail")], ["0.13", "0.13"])
        self.write({"rail.py": module(f"-{answer}", "Rail", top)})
        self.cluster.apply()
        self.assertEqual(self.ask("Rail"), "-0.13")
        self.expect_replay()

    def test_a_shared_frozen_record_outlives_a_restart_and_a_constant_fails_no_replay(self):
        members = """
            @dataclass
            class State:
                jobs: list[Job]
                current: Job
                idle: list[Job]
            def initial(self):
                jobs = [Job(20), Job(20)]
                return self.State(jobs, jobs[1], [IDLE])"""
        top = """
            from dataclasses import dataclass
            @dataclass(frozen=True)
            class Job:
                tonnes: int
            IDLE = Job(0)"""
        self.create({"road.py": module("[job is self.state.current for job in self.state.jobs]", top=top,
                                       before="self.state.idle.append(IDLE)", members=members)})
        for _ in range(3):
            self.start()
            self.assertEqual(self.ask(), "[False, True]")
            self.client.stop()
            self.cluster.wait()
        self.expect_replay()

    def test_a_port_for_a_dict_refuses_a_key_that_comes_twice(self):
        self.create({"road.py": module("sum(number.values())").replace("(int)", "(dict[str, int])")})
        self.start()
        charges = [{"key": "lift", "value": 1000}, {"key": "lift", "value": 5}]
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.ask(number=charges)
        charges[1]["key"] = "wash"
        self.assertEqual(self.ask(number=charges), "1005")

    def test_so_does_a_port_for_a_type_with_dicts_within_it_whichever_reader_has_them(self):
        top = """
            from dataclasses import dataclass
            @dataclass
            class Fee:
                key: str
                value: int
            @dataclass
            class Visit:
                lines: list[Fee]
                days: list[%s | None]"""
        lists = module(0, "Rail", top % "list[Fee]").replace("(int)", "(Visit)")
        dicts = module("number.days", top=top % "dict[str, int]").replace("(int)", "(Visit)")
        self.create({"rail.py": lists, "road.py": dicts}, ["Rail", "Road"], ["rail.py", "road.py"])
        self.start()
        fee = {"key": "lift", "value": 5}
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.ask(number={"lines": [], "days": [[fee], None, [fee, fee]]})
        self.assertEqual(self.ask(number={"lines": [fee, fee], "days": [[fee], None, [fee]]}),
                         "[{'lift': 5}, None, {'lift': 5}]")

    def test_so_does_a_port_for_a_new_type_of_dict(self):
        top = "import typing\nFees = typing.NewType('Fees', dict[str, int])"
        self.create({"road.py": module("number", top=top).replace("(int)", "(Fees)")})
        self.start()
        fee = {"key": "lift", "value": 5}
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.ask(number=[fee, fee])
        self.assertEqual(self.ask(number=[fee]), "{'lift': 5}")

    def test_zeros_of_either_sign_are_one_key(self):
        self.create({"road.py": module("len(number)").replace("(int)", "(dict[float, int])")})
        self.start()
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.ask(number=[{"key": key, "value": 1} for key in (0.0, -0.0)])
        self.assertEqual(self.ask(number=[{"key": key, "value": 1} for key in (-0.0, 1.0, -1.0)]), "3")

    def test_every_nan_hashes_alike(self):
        before = "nans = [float('nan'), float('nan')]"
        self.create({"road.py": module("(len(set(map(hash, nans))), hash(2.0))", before=before)})
        self.start()
        self.assertEqual(self.ask(), "(1, 2)")

    def test_a_cached_property_of_a_federate_is_caught(self):
        members = """
            @functools.cached_property
            def seen(self):
                return []"""
        self.create({"road.py": module("self.seen", top="import functools", members=members)})
        self.start()
        with self.client.publisher() as publisher:
            publisher.port("gate").publish(1)
        self.assertIn("self.seen would not be saved", self.cluster.quarantined(self.client)["Road"])

    def test_a_value_that_was_refused_can_be_replaced(self):
        before = "with contextlib.suppress(TypeError): self.answer.set(number)"
        self.create({"road.py": module("'instead'", top="import contextlib", before=before)})
        self.start()
        self.assertEqual(self.ask(), "instead")

    def test_a_subclass_has_its_own_params_and_keeps_a_reaction_that_it_overrides(self):
        members = """
            @dataclass(frozen=True)
            class Params:
                margin: int = 2000
            params: Params"""
        heavy = textwrap.dedent("""
            class Heavy(Road):
                @dataclass(frozen=True)
                class Params(Road.Params):
                    margin: int = 5000

                def reply(self, number):
                    self.answer.set(f"heavy {self.params.margin}")""")
        self.create({"road.py": module(0, top="from dataclasses import dataclass", members=members) + heavy},
                    ["Heavy"])
        self.start()
        self.assertEqual(self.ask("Heavy"), "heavy 5000")


if __name__ == "__main__":
    unittest.main()
