"""Holder A asks for job 1 and leaves. The planner answers over a delay, while the seat is vacant. Then B
takes the seat, and asks for job 2. With --control, B comes after A's answer was due."""
import time

from rig import CONTROL, main, until

MODULE = """import tagwarden as tw
class Planner(tw.Federate):
    state: int
    def initial(self): return 0
    tick = tw.Timer(period=1000 * tw.ms)
    asked = tw.Input(int)
    answer = tw.Output(int)
    @tw.on(asked)
    def note(self, job): self.state = job
    @tw.on(tick, writes=[answer])
    def plan(self):
        if self.state: self.answer.set(self.state)
        self.state = 0
class Pilot(tw.Federate):
    wish = tw.Input(int)
    answer = tw.Input(int)
    ask = tw.Output(int)
    order = tw.Output(int)
    @tw.on(wish, writes=[ask])
    def pass_on(self, job): self.ask.set(job)
    @tw.on(answer, writes=[order])
    def obey(self, job): self.order.set(job)
"""
FILE = """module = "m.py"
ingress.s.count = 1
federate.planner = { type = "Planner", count = 1 }
federate.pilot = { type = "Pilot", count = 1 }
pool.p.federates = ["s", "pilot"]
connect = [{ from = "s.out", to = "pilot.wish" }, { from = "pilot.ask", to = "planner" },
           { from = "planner", to = "pilot.answer", after = "2s" }]
"""


def test(rig):
    import tagwarden as tw

    rig.create(FILE, nodes=1, files={"m.py": MODULE}), rig.start_all()
    with tw.Client(cluster="cluster.toml") as client:
        until(lambda: client.now() > 0 and client.now() % 10**9 < 2 * 10**8, 5)
        with client.publisher() as a:
            port = a.port(a.take_seat("p", "A").name_of("s"))
            port.publish(1), port.sign_off(tw.Sign.LEFT)
        time.sleep(4 if CONTROL else 1.5)
        with client.publisher() as b:
            seat = b.take_seat("p", "B")
            b.port(seat.name_of("s")).publish(2)
            with client.subscribe("pilot.order", seat=seat) as orders:
                got = [order.value for order in iter(lambda: orders.next(4), None)]
    return got != [2], f"B asked for job 2, and is ordered to do {got}"


main(test)
