import array
import enum
import itertools
import math
import operator
import struct
import subprocess
import sys
import tempfile
import unittest
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple

import tagwarden as tw
from tagwarden._facts import facts_of
from tagwarden._shapes import codec_of


class Gear(enum.Enum):
    LOW = 1


class Point(NamedTuple):
    x: tw.f32
    y: tw.u8


@dataclass
class Box:
    items: list[int] = field(default_factory=list)


@dataclass
class Yard:
    last: Box | None = None
    boxes: dict[str, Box] = field(default_factory=dict)
    level: tw.f32 = 0
    seen: tw.Tag = tw.Tag(0)


@dataclass(frozen=True)
class Job:
    boxes: list[int]


@dataclass(frozen=True)
class Token:
    pass


@dataclass
class Tree:
    branches: list["Tree"]


class MessageTest(unittest.TestCase):
    def test_the_bytes_are_the_sdks(self):
        for hint, value, encoded in [
            (bool, True, b"\1"), (tw.i8, -1, b"\xff"), (tw.u64, 2**64 - 1, b"\xff" * 8), (None, None, b""),
            (int, -1, b"\xff" * 8), (str, "é\udcff", b"\3\0\0\0\xc3\xa9\xff"), (tw.u8 | None, None, b"\0"),
            (Annotated[Gear, tw.u8], Gear.LOW, b"\1"), (Point, Point(1.5, 2), struct.pack("<fB", 1.5, 2)),
            (dict[tw.u8, bool], {2: True, 1: False}, b"\2\0\0\0\2\1\1\0"),
            (tuple[bool, tw.u8], (True, 3), b"\1\3"), (Annotated[bytes, tw.Length(2)], b"ab", b"ab"),
        ]:
            with self.subTest(hint):
                self.assertEqual(codec_of(hint).encode(value), encoded)
                self.assertEqual(repr(codec_of(hint).decode(encoded)), repr(value))

    def test_buffers_give_the_same_bytes_as_lists(self):
        encode = codec_of(list[tw.f32]).encode
        for given in array.array("f", [1, 3]), array.array("d", [1, 3]), array.array("i", [1, 3]), \
                memoryview(array.array("f", [1, 2, 3]))[::2]:
            self.assertEqual(encode(given), encode([1, 3]))

    def test_the_largest_f32_is_taken_in_its_shortest_spelling(self):
        self.assertEqual(codec_of(tw.f32).encode(3.4028235e38), b"\xff\xff\x7f\x7f")

    def test_every_nan_is_the_same(self):
        self.assertEqual(codec_of(float).encode(-math.nan), codec_of(float).encode(math.nan))

    def test_misfits_name_their_place(self):
        for hint, value, why in [
            (Box, Box([1, 2.5]), r"Box.items\[1\]: expected an int, got float"), (tw.u8, 256, "0 to 255"),
            (tw.u64, -1, "from 0"), (int, 2**63, "from -9"), (tw.f32, 1e39, "no larger"), (bool, 1, "a bool"),
            (Box, {"itmes": []}, "'itmes' is not one of its fields"), (Box, {}, "items: it is missing"),
            (list[int], {1, 2}, "a sequence, got set"), (Point, (1,), "2 items"), (Gear, 1, "expected Gear"),
            (Point, (10**400, 1), "Point.x: "), (list[str], ["\ud83d"], r"\[0\]: .*surrogate"),
        ]:
            with self.subTest(why), self.assertRaisesRegex((TypeError, ValueError), why):
                codec_of(hint).encode(value)

    def test_another_named_tuple_goes_by_name(self):
        row = NamedTuple("Row", [("y", int), ("x", int)])(y=2, x=7)
        self.assertEqual(codec_of(Point).encode(row), codec_of(Point).encode(Point(7, 2)))

    def test_a_number_that_its_enum_lacks_can_be_looked_at_kept_and_sent_on(self):
        codec, encoded = codec_of(Gear), struct.pack("<i", 7)
        unknown = codec.decode(encoded)
        self.assertEqual((type(unknown), unknown.value, unknown in list(Gear)), (Gear, 7, False))
        self.assertEqual(codec.encode(unknown), encoded)
        self.assertIs(codec.restore(codec.save(unknown)), unknown)
        self.assertRaises(ValueError, Gear, 7)

    def test_a_flag_keeps_the_bits_that_it_lacks(self):
        for base in enum.Flag, enum.IntFlag:
            fault = base("Fault", "HOT WET")
            codec = codec_of(fault)
            for number in 0, 1, 3, 8, 9, -1, -100, -2 ** 31:
                with self.subTest(base=base, number=number):
                    encoded = struct.pack("<i", number)
                    got = codec.decode(encoded)
                    self.assertEqual((got.value, fault.HOT in got), (number, bool(number & 1)))
                    self.assertEqual(codec.encode(codec.restore(codec.save(got))), encoded)
                    self.assertEqual(fault.WET in ~got, not number & 2)
            self.assertIs(codec.decode(struct.pack("<i", 3)), fault.HOT | fault.WET)

    def test_operators_keep_the_bits_that_a_flag_lacks(self):
        for base, boundary in (enum.Flag, None), (enum.Flag, enum.STRICT), (enum.Flag, enum.EJECT), (
                enum.IntFlag, None):
            fault = base("Fault", "HOT WET", boundary=boundary)
            codec = codec_of(fault)
            flags = {number: codec.decode(struct.pack("<i", number)) for number in (0, 1, 3, 8, 9, -100)}
            for one, other, combine in itertools.product(flags, flags,
                                                         (operator.or_, operator.and_, operator.xor)):
                with self.subTest(base=base, boundary=boundary, one=one, other=other, combine=combine):
                    self.assertEqual(codec.encode(combine(flags[one], flags[other])),
                                     struct.pack("<i", combine(one, other)))
            self.assertIs(flags[9] & fault.HOT, fault.HOT)
            self.assertEqual(flags[8] | fault.HOT, flags[9])

    def test_a_complement_clears_only_its_own_bits(self):
        for base in enum.Flag, enum.IntFlag:
            fault = base("Fault", "HOT WET")
            codec, states = codec_of(fault), codec_of(list[fault])
            nine, more = (codec.decode(struct.pack("<i", number)) for number in (9, 27))
            wet, mask = states.restore(states.save([fault.WET, ~fault.HOT]))
            results = (nine & ~fault.HOT, ~fault.HOT & nine, nine & mask, nine & wet, more & ~nine,
                       more & (~fault.HOT & ~fault.WET), nine & ~~fault.HOT, nine | mask, mask)
            self.assertEqual([struct.unpack("<i", codec.encode(each))[0] for each in results],
                             [8, 8, 8, 0, 18, 24, 1, 11, 2])
            self.assertEqual({fault.WET: "found"}[mask], "found")
            self.assertFalse(mask != fault.WET)
            self.assertIs((fault.HOT | fault.WET) & mask, fault.WET)

    def test_a_flag_that_asks_to_conform_drops_them(self):
        class Lenient(enum.Flag, boundary=enum.CONFORM):
            pass

        class Fault(Lenient):
            HOT = 1
        for fault in Fault, enum.IntFlag("Fault", "HOT", boundary=enum.CONFORM):
            self.assertIs(codec_of(fault).decode(struct.pack("<i", 9)), fault.HOT)

    def test_so_does_one_that_was_made_before_the_package_was_imported(self):
        with tempfile.NamedTemporaryFile("w", suffix=".py") as script:
            print("import enum", "class Asks(enum.Flag, boundary=enum.CONFORM): HOT = 1",
                  "class Silent(enum.Flag): HOT = 1", "from tagwarden._shapes import codec_of",
                  "print([codec_of(each).decode(bytes([9, 0, 0, 0])).value for each in (Asks, Silent)])",
                  sep="\n", file=script, flush=True)
            self.assertEqual(subprocess.check_output([sys.executable, "-B", script.name]), b"[1, 9]\n")

    def test_an_enum_may_name_a_member_for_the_numbers_that_it_lacks(self):
        class Mode(enum.Enum):
            OTHER = 0

            @classmethod
            def _missing_(cls, value):
                return cls.OTHER
        self.assertIs(codec_of(Mode).decode(struct.pack("<i", 7)), Mode.OTHER)

    def test_members_that_differ_only_in_case_clash_only_if_they_are_renumbered(self):
        def clash(*versions):
            facts = {fact for names in versions for fact in facts_of(enum.Enum("Unit", names), "unit")}
            return len({subject for _, subject, _ in facts}) < len(facts)
        self.assertFalse(clash("mW MW"))
        self.assertFalse(clash("MW", "MW mw"))
        self.assertTrue(clash("mW MW", "MW mW"))
        self.assertTrue(clash("mW", "MW mW"))

    def test_a_key_that_comes_twice_is_not_passed_over(self):
        entries = [(0.0, 1000), (1.0, 7), (-0.0, 5), (2.0, 9)]
        pairs = codec_of(list[tuple[float, int]]).encode(entries)
        fees = codec_of(dict[float, int]).decode(pairs)
        self.assertEqual((list(fees.items()), sum(fees.values()), len(fees)), (entries, 1021, 4))
        self.assertEqual((fees[1.0], fees.get(3.0), 0.0 in fees), (7, None, True))
        self.assertNotEqual(fees, dict(entries))
        for choose_one in (lambda: fees[0.0]), (lambda: fees.get(0.0)), (lambda: dict(fees)):
            self.assertRaisesRegex(tw.DecodeError, "the key 0.0 twice", choose_one)
        self.assertEqual(codec_of(dict[float, int]).encode(fees), pairs)

    def test_a_list_that_nobody_could_read_is_refused(self):
        with self.assertRaisesRegex(ValueError, "send their count"):
            codec_of(list[Token]).encode([Token()])

    def test_wrong_bytes_are_refused(self):
        for encoded in b"", b"\xff\xff\xff\xff", b"\0\0\0\0\2":
            with self.assertRaises(tw.DecodeError):
                codec_of(Box).decode(encoded)

    def test_types_without_one_encoding_are_refused(self):
        for hint, why in (set[int], "order"), (Tree, "contains itself"), (int | str, "cannot"):
            with self.assertRaisesRegex(tw.DeclarationError, why):
                codec_of(hint)


class StateTest(unittest.TestCase):
    codec = codec_of(Yard)

    def test_a_restored_state_cannot_be_told_from_the_original(self):
        shared = Box([1])
        for level in 0, 0.0, -0.0, 0.1:
            state = Yard(shared, {"z": Box([1]), "\udcc3\udca9": shared}, level)
            saved = self.codec.save(state)
            again = self.codec.restore(saved)
            self.assertEqual(repr(again), repr(state))
            self.assertEqual([box is again.last for box in again.boxes.values()], [False, True])
            self.assertEqual(self.codec.save(again), saved)

    def test_shared_tuples_and_frozen_records_stay_shared(self):
        codec = codec_of(tuple[list[Job], Job | None, dict[Point, Point]])
        jobs, place = [Job([1]), Job([1])], Point(1, 2)
        saved = codec.save((jobs, jobs[1], {place: place, Point(3, 4): Point(1, 2)}))
        jobs, current, routes = again = codec.restore(saved)
        self.assertEqual([job is current for job in jobs], [False, True])
        self.assertEqual([end is next(iter(routes)) for end in routes.values()], [True, False])
        self.assertEqual(codec.save(again), saved)

    def test_bytes_that_are_left_over_pass_for_no_sharing(self):
        with self.assertRaisesRegex(tw.DecodeError, "left over"):
            codec_of(tuple[Token, Token]).restore(struct.pack("<4I", 1, 0, 1, 0))

    def test_items_that_take_no_bytes_come_back(self):
        for hint, state in [(list[Token], [Token() for _ in range(3)]), (tuple[None, ...], (None,) * 9),
                            (dict[Token, None], {Token(): None})]:
            self.assertEqual(codec_of(hint).restore(codec_of(hint).save(state)), state)

    def test_what_would_come_back_changed_is_refused(self):
        stray = Yard()
        stray.extra = 1
        for state, why in [(stray, "'extra' is not one of its fields"), (Yard(Box((1,))), "got tuple"),
                           (Yard(Box([True])), "an int, got bool"), (Yard(seen=(0, 0)), "expected Tag")]:
            with self.assertRaisesRegex((TypeError, ValueError), why):
                self.codec.save(state)

    def test_an_attribute_beside_the_fields_of_a_frozen_record_is_refused(self):
        @dataclass(frozen=True)
        class Rate:
            cents: int

            def __post_init__(self):
                object.__setattr__(self, "surcharge", 10)

        with self.assertRaisesRegex(ValueError, "'surcharge' is not one of its fields"):
            codec_of(Rate).save(Rate(1))


if __name__ == "__main__":
    unittest.main()
