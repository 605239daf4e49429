import enum
import unittest

from tagwarden._facts import facts_of


class Unit(enum.Enum):
    mW = 0
    MW = 1
    GW = 2


class FactsTest(unittest.TestCase):
    def test_members_that_differ_only_in_case_do_not_contradict_each_other(self):
        names = [(subject, sense) for _, subject, sense in facts_of(Unit, "in") if " name " in subject]
        self.assertEqual(names, [(" name mW", "0"), (" name MW", "1"), (" name gw", "2")])


if __name__ == "__main__":
    unittest.main()
