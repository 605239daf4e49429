# A federate polls three live voters, with a maxwait of 400 ms. Its ordinary input is silent, and takes all of
# that.
# --control: that connection has absent_after = "50ms".

from rig import CONTROL, main

FILE = f"""
module = "module.so"
[federate.poll]
type = "Poll"
maxwait = "400ms"
pin = 0
copies = 1
[federate.book]
type = "Book"
pin = 0
copies = 1
[federate.voter]
type = "Voter"
count = 3
pin = {{ start = 1, step = 1 }}
copies = 1
[ingress.gate]
tags = "client"
pin = 0
copies = 1
[[connect]]
from = "gate.out"
to = "poll.gate"
{'absent_after = "50ms"' if CONTROL else ""}
[[connect]]
from = "poll.request"
to = "voter.in"
[[connect]]
from = "voter.out"
to = "poll.answers"
[[connect]]
from = "poll.result"
to = "book.in"
"""


def test(rig):
    rig.write("federation.toml", FILE)
    rig.init(4)
    for node in range(4):
        rig.start(node)
    rig.wait_for("the first polls", lambda: len(rig.rows()) >= 6)
    seen = len(rig.rows())
    rig.wait_for("twenty more polls", lambda: len(rig.rows()) >= seen + 20)
    replies = [row[1] for row in rig.rows()[seen: seen + 20]]
    return (
        sum(count < 2 for count in replies) > 10,
        f"replies on time in the next 20 polls, with 3 voters up and well: {replies}",
    )


main(test)
