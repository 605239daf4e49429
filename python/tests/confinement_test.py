"""A federate reads its module's files and what is installed. Any other read fails, even if caught."""

import dbm.dumb
import dbm.ndbm
import importlib.util
import os
import shutil
import sqlite3
import subprocess
import sys
import unittest
import zipfile
from contextlib import closing
from unittest import mock

from local_cluster import BUILD, cluster_of, tagwarden, wait_for
from tagwarden import ClientError

MODULE = """
import functools, os, sys
import tagwarden as tw
{top}

class Names(dict):
    def __missing__(self, name):
        return vars(__import__("builtins")).get(name) or __import__(name)

def outcome(code):
    *steps, result = code.split("; ")
    names = Names(HERE=os.path.dirname(__file__))
    exec("\\n".join(steps), names)
    return eval(result, names)

@functools.cache
def price(code):
    try:
        return repr(outcome(code))
    except BaseException as error:
        return f"the default, after {{error!r}}"

class Reader(tw.Federate):
    code = tw.Input(str)
    result = tw.Output(str)

    @tw.on(code, writes=[result])
    def read(self, code):
        self.result.set(price(code))
"""
FILE = """
module = "app/reader.py"
files = {files}
ingress.gate.count = {count}
federate.reader = {{ type = "Reader", count = {count} }}
together = [{{ federates = ["gate", "reader"] }}]
connect = [{{ from = "gate", to = "reader" }}]
"""
QUERY = ".execute('select * from t').fetchone()[0]"
ATTACH = "c = sqlite3.connect(':memory:', uri=True); "

# Each gives 7 from the folder AT, or fails on the content of its file.
READS = {
    "open": "int(open(AT + '/seven').read())",
    "open, by bytes": "int(open(os.fsencode(AT + '/seven')).read())",
    "open, with an opener": "int(open(AT + '/seven', opener=os.open).read())",
    "pathlib": "int(pathlib.Path(AT, 'seven').read_text())",
    "io.FileIO": "int(io.FileIO(pathlib.Path(AT, 'seven')).read())",
    "io.open_code": "int(io.open_code(AT + '/seven').read())",
    "os.open": "int(os.read(os.open(AT + '/seven', os.O_RDONLY), 9))",
    "posix.open": "int(os.read(posix.open(AT + '/seven', os.O_RDONLY), 9))",
    "dir_fd": "lib = os.path.dirname(os.__file__); int(os.read(os.open("
              "os.path.relpath(AT + '/seven', lib), os.O_RDONLY, dir_fd=os.open(lib, os.O_RDONLY)), 9))",
    "mmap": "int(mmap.mmap(os.open(AT + '/seven', os.O_RDONLY), 1, prot=mmap.PROT_READ)[:])",
    "a relative path": "int(open(os.path.relpath(AT + '/seven')).read())",
    "dots": "int(open(os.path.dirname(os.__file__) + '/..' * 9 + AT + '/seven').read())",
    "a link": "os.symlink(AT, link := tempfile.mkdtemp() + '/link'); int(open(link + '/seven').read())",
    "/proc": "int(open('/proc/self/root' + AT + '/seven').read())",
    "a copy": "int(open(shutil.copy(AT + '/seven', tempfile.mkdtemp())).read())",
    "a thread": "from concurrent import futures; "
                "futures.ThreadPoolExecutor().submit(lambda: int(open(AT + '/seven').read())).result()",
    "codecs": "int(codecs.open(AT + '/seven', encoding='ascii').read())",
    "fileinput": "int(next(fileinput.FileInput([AT + '/seven'])))",
    "linecache": "int(linecache.getline(AT + '/seven', 1))",
    "configparser": "(c := configparser.ConfigParser()).read(AT + '/t.ini'); c.getint('a', 't')",
    "urllib": "import urllib.request; int(urllib.request.urlopen('file://' + AT + '/seven').read())",
    "zipfile": "len(zipfile.ZipFile(AT + '/t.zip').read('zipped.py')) + 2",
    "zipimport": "exec(zipimport.zipimporter(AT + '/t.zip').get_code('zipped'), names := {}); names['T']",
    "runpy": "runpy.run_path(AT + '/rule.py')['T']",
    "a loader": "import importlib.util; s = importlib.util.spec_from_file_location('r', AT + '/rule.py'); "
                "s.loader.exec_module(m := importlib.util.module_from_spec(s)); m.T",
    "sys.path": "sys.path.append(AT); sys.path_importer_cache.clear(); exec('try: import rule\\n"
                "finally: sys.path.pop()'); sys.modules.pop('rule').T",
    "an extension": "import importlib.util; importlib.util.module_from_spec("
                    "importlib.util.spec_from_file_location('gauge', AT + '/gauge.so')).Gauge().mm // 205",
    "os.listdir": "int(os.listdir(AT + '/listed')[0])",
    "os.scandir": "int(next(os.scandir(AT + '/listed')).name)",
    "os.walk": "int(next(os.walk(AT + '/listed'))[2][0])",
    "os.fwalk": "int(next(os.fwalk(AT + '/listed'))[2][0])",
    "glob": "int(glob.glob(AT + '/listed/*')[0][-1])",
    "Path.glob": "int(next(pathlib.Path(AT, 'listed').glob('*')).name)",
    "os.chdir": "os.chdir(AT); seven = os.path.getsize('t.ini'); os.chdir(HERE); seven",
    "os.listxattr": "os.listxattr(AT + '/seven'); 7",
    "sqlite3": f"sqlite3.connect(AT + '/t.sqlite'){QUERY}",
    "sqlite3.Connection": f"sqlite3.Connection(AT + '/t.sqlite'){QUERY}",
    "a URI of SQLite": f"sqlite3.connect('file:' + AT + '/t.sq%6cite?mode=ro', uri=True){QUERY}",
    "ATTACH": f"{ATTACH}c.execute(f'attach {{AT + \"/t.sqlite\"!r}} as a'){QUERY}",
    "ATTACH, with a parameter": f"{ATTACH}c.execute('attach ? || ? as a', [AT, '/t.sqlite']){QUERY}",
    "dbm": "int(dbm.open(AT + '/n')['t'])",
    "dbm.ndbm": "import dbm.ndbm; int(dbm.ndbm.open(AT + '/n')['t'])",
    "dbm.dumb": "import dbm.dumb; int(dbm.dumb.open(AT + '/dumb', 'r')['t'])",
    "shelve": "s = shelve.open(AT + '/n', 'r'); int(s.dict['t'])",
    "readline": "readline.read_history_file(AT + '/seven'); int(readline.get_history_item(1))",
    "readline's settings": "readline.read_init_file(AT + '/t.ini'); 7",
    "ssl's authorities": "ssl.SSLContext().load_verify_locations(AT + '/key.pem'); 7",
    "ssl's folder": "ssl.SSLContext().load_verify_locations(capath=AT); 7",
    "ssl's chain": "ssl.SSLContext().load_cert_chain(certfile=AT + '/key.pem'); 7",
    "ssl's parameters": "ssl.SSLContext().load_dh_params(AT + '/dh.pem'); 7",
}
PROGRAMS = {
    "subprocess": "subprocess.check_output(['/bin/cat', AT + '/seven'])",
    "os.popen": "os.popen('/bin/cat ' + AT + '/seven').read()",
    "os.system": "os.system('/bin/cat ' + AT + '/seven')",
    "os.posix_spawn": "os.posix_spawn('/bin/cat', ['cat', AT + '/seven'], {})",
    "os.exec": "os.execv('/bin/cat', ['cat', AT + '/seven'])",
    "os.spawn": "os.spawnv(os.P_WAIT, '/bin/cat', ['cat', AT + '/seven'])",
    "os.fork": "os.fork()",
    "pty": "pty.spawn(['/bin/cat', AT + '/seven'])",
    "asyncio": "asyncio.run(asyncio.create_subprocess_exec('/bin/cat', AT + '/seven'))",
    "multiprocessing": "import multiprocessing.util; multiprocessing.util.spawnv_passfds("
                       "b'/bin/cat', ['cat', AT + '/seven'], [])",
}
WRITES = ["open('t/seven', 'w')", "open('new', 'a')", "open('t/seven', 'r+')",
          "open(HERE + '/../module.py', 'w')",
          "os.remove('t/seven')", "os.remove('seven', dir_fd=os.open('t', os.O_RDONLY))", "os.mkdir('new')",
          "os.rmdir('t/listed')", "os.rename('t/seven', tempfile.mkdtemp() + '/seven')",
          "os.replace(tempfile.mkstemp()[1], 't/seven')", "os.link('t/seven', tempfile.mkdtemp() + '/seven')",
          "os.symlink('seven', 't/link')", "os.truncate('t/seven', 0)", "os.chmod('t/seven', 0)",
          "os.utime('t/seven')", "os.mkfifo('new')", "shutil.rmtree('t')", "sqlite3.connect('new')",
          "sqlite3.connect(':memory:').execute('vacuum into \"new\"')", "dbm.open('t/n', 'w')",
          "readline.write_history_file('new')"]
if importlib.util.find_spec("_gdbm"):
    READS["dbm.gnu"] = "import dbm.gnu; int(dbm.gnu.open(AT + '/gnu')['t'])"


def put_tariffs(folder):
    (folder / "listed").mkdir(parents=True)
    for name, text in {"seven": "7\n", "listed/7": "", "t.ini": "[a]\nt=7", "rule.py": "T = 7"}.items():
        (folder / name).write_text(text)
    with zipfile.ZipFile(folder / "t.zip", "w") as archive:
        archive.writestr("zipped.py", "T = 7")
    with closing(sqlite3.connect(folder / "t.sqlite")) as database:
        database.executescript("create table t(x); insert into t values(7)")
    for kind, name in ("ndbm", "n"), ("dumb", "dumb"), *[("gnu", "gnu")] * ("dbm.gnu" in READS):
        with importlib.import_module(f"{dbm.__name__}.{kind}").open(str(folder / name), "c") as table:
            table["t"] = "7"
    shutil.copy(BUILD / "python/tests/gauge.so", folder)
    for words in ("req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout key.pem -out key.pem",
                  "genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048 -out dh.pem"):
        subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)


class ConfinementTest(unittest.TestCase):
    def create(self, count=1, files=(), top=""):
        self.cluster = self.enterContext(cluster_of(FILE.format(count=count, files=list(files))))
        self.app = self.cluster.folder / "app"
        self.outside = self.cluster.folder / "outside"
        self.cluster.write({"app/reader.py": MODULE.format(top=top)})

    def run_all(self, codes):
        """What each has given, or why it was quarantined."""
        self.client = client = self.enterContext(self.cluster.start())
        results = self.enterContext(client.subscribe("reader"))
        with client.publisher() as publisher:
            for gate, code in zip(publisher.ports("gate"), codes, strict=True):
                gate.publish(code)
        outcomes = {}

        def has_all():
            outcomes.update({each.port.partition(".")[0]: each.value for each in results.take(timeout=0.1)})
            outcomes.update({entry["federate"]: "quarantined: " + entry["reason"]
                             for shard in client.status()["shards"] for entry in shard["quarantined"]})
            return len(outcomes) == len(codes)

        wait_for("their outcomes", has_all)
        return [outcomes[f"reader[{number}]"] for number in range(len(codes))]

    def expect(self, codes, start, at="''"):
        for name, outcome in zip(codes, self.run_all([f"AT = {at}; {code}" for code in codes.values()])):
            with self.subTest(name):
                self.assertEqual(outcome[:len(start)], start, outcome)

    def test_each_way_to_read_gives_a_declared_file(self):
        self.create(len(READS), ["t"])
        put_tariffs(self.app / "t")
        self.expect(READS, "7", "HERE + '/t'")

    def test_each_way_to_read_another_file_fails_the_call_and_names_it(self):
        self.create(len(READS))
        put_tariffs(self.outside)
        self.expect(READS, f"quarantined: it may not read {self.outside}", repr(str(self.outside)))

    def test_no_other_program_is_started(self):
        self.create(len(PROGRAMS))
        self.expect(PROGRAMS, "quarantined: it may not start")

    def test_nothing_in_the_modules_folder_is_changed(self):
        self.create(len(WRITES), ["t"])
        put_tariffs(self.app / "t")
        self.expect(dict(zip(WRITES, WRITES)), "quarantined: it may not write")
        [kept] = self.cluster.data.glob("node0/code/*/with")
        self.assertEqual(subprocess.run(["diff", "-r", kept / "t", self.app / "t"]).returncode, 0)
        self.assertEqual(os.listdir(kept), ["t"])

    def test_a_declared_database_is_only_read(self):
        self.create(2, ["t"])
        put_tariffs(self.app / "t")
        changed, read = self.run_all(["sqlite3.connect('t/t.sqlite').executescript('update t set x = 5')",
                                      f"sqlite3.connect('t/t.sqlite'){QUERY}"])
        self.assertIn("readonly", changed)
        self.assertEqual(read, "7")

    def test_a_file_is_refused_whether_or_not_it_exists_and_the_hosts_settings_are(self):
        codes = ["open('/no/such/tariff')", "open('/etc/passwd')", "os.listdir('/usr/share')",
                 "open('/proc/self/environ')"]
        self.create(len(codes))
        self.expect(dict(zip(codes, codes)), "quarantined: it may not read /")

    def test_a_default_that_was_cached_after_a_refusal_is_not_taken_on_a_release(self):
        self.create()
        [outcome] = self.run_all([f"open('{self.outside}').read()"])
        self.assertIn("it may not read", outcome)
        with self.assertRaisesRegex(ClientError, "in quarantine again: it may not read"):
            self.client.release("reader[0]")

    def test_what_a_federate_may_use_besides(self):
        codes = {
            "dict(os.environ)": "{}",
            "os.path.samefile('.', HERE)": "True",
            "os.listdir('t') == [each.name for each in os.scandir('t')] == list('abcdefgh')": "True",
            "os.path.exists('undeclared')": "False",
            "zoneinfo.ZoneInfo('Europe/Oslo').tzname(datetime.datetime(2026, 7, 1))": "'CEST'",
            "print('a log', file=open(f'{OUT}', 'a'))": "None",
            "(f := tempfile.TemporaryFile()).write(b'7'); f.seek(0); f.read()": "b'7'",
            "d = tempfile.TemporaryDirectory(); (p := pathlib.Path(d.name, 'a')).write_text('7'); "
            "[p.read_text(), d.cleanup()][0]": "'7'",
            "import ctypes.util; ctypes.util.find_library('m')": "'libm.so.6'",
            "'def outcome' in inspect.getsource(sys._getframe(1).f_code)": "True",
        }
        self.create(len(codes), ["t"])
        self.cluster.write({f"app/t/{name}": "" for name in "hcfadgbe"} | {"app/undeclared": ""})
        self.assertEqual(self.run_all([f"OUT = '{self.outside}'; {code}" for code in codes]),
                         list(codes.values()))

    def test_a_package_of_the_virtual_environment_reads_its_own_data(self):
        self.create(2, top="import pricing")
        environment = self.app / ".venv"
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", environment], check=True)
        self.cluster.write({"app/.venv/lib/python3.11/site-packages/pricing/__init__.py": "",
                            "app/.venv/lib/python3.11/site-packages/pricing/seven": "7",
                            "app/.venv/lib/python3.11/site-packages/editable.pth": str(self.outside),
                            "outside/rule.py": ""})
        self.enterContext(mock.patch.dict(os.environ, VIRTUAL_ENV=str(environment)))
        own, editable = self.run_all(["int(pkgutil.get_data('pricing', 'seven'))", "__import__('rule')"])
        self.assertEqual(own, "7")
        self.assertIn("ModuleNotFoundError", editable)

    def check(self, top, files=()):
        self.create(files=files, top=top)
        self.cluster.write({"app/tariff.csv": "7", "app/rates.py": "", "app/old/tariff.csv": "5"})
        return tagwarden("check", self.cluster.file)

    def test_check_refuses_a_module_that_needs_an_undeclared_file(self):
        caught = "try:\n    %s\nexcept BaseException:\n    pass"
        for name, top in [("tariff.csv", "open('tariff.csv')"), ("tariff.csv", caught % "open('tariff.csv')"),
                          ("rates.py", "import rates"), ("rates.py", caught % "import rates"),
                          ("rates.py", "def later():\n    import rates"), ("old", "os.listdir('old')"),
                          ("old/tariff.csv",
                           "import sqlite3\n" + caught % "sqlite3.connect('old/tariff.csv')")]:
            with self.subTest(top):
                refused = self.check(top)
                self.assertEqual(refused.returncode, 1, refused.stdout)
                self.assertIn(f"{self.app / name}, which is no part of its module: add it to `files`",
                              refused.stdout)
                passed = self.check(top, [name])
                self.assertEqual(passed.returncode, 0, passed.stdout)

    def test_check_refuses_a_path_that_leads_to_a_declared_file_only_in_the_authors_folder(self):
        refused = self.check("open('FOLDER/app/tariff.csv')", ["tariff.csv"])
        self.assertEqual(refused.returncode, 1, refused.stdout)
        self.assertIn("find it from __file__", refused.stdout)

    def test_check_warns_of_an_undeclared_file_that_a_handler_names(self):
        top = "def later():\n    return open('tariff.csv')"
        self.assertIn("warning: it names tariff.csv", self.check(top).stdout)
        self.assertNotIn("warning", self.check(top, ["*.csv"]).stdout)

    def test_a_sink_has_its_nodes_surroundings_and_its_modules_files(self):
        self.create(files=["seven"], top="""
SEVEN = open("seven").read()

class Printer(tw.Sink):
    line = tw.Input(str)

    def open(self):
        self.key = open(os.environ["KEY"]).read()

    @tw.on(line)
    def show(self, line):
        print("printed", SEVEN, self.key, os.getcwd(), line.value, flush=True)""")
        self.cluster.file.write_text(self.cluster.file.read_text().replace(
            "connect = [",
            'federate.printer.type = "Printer"\nconnect = [{ from = "reader", to = "printer" }, '))
        self.cluster.write({"app/seven": "7", "outside": "secret"})
        self.enterContext(mock.patch.dict(os.environ, KEY=str(self.outside)))
        self.assertEqual(self.run_all(["1"]), ["1"])
        wait_for("the line", lambda: f"printed 7 secret {os.getcwd()} 1" in self.cluster.log.read_text())


if __name__ == "__main__":
    unittest.main()
