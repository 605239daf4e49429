"""REGRESSION in availability of 6947f77d: with a healthy vehicle that promises progress every 5 s, `apply --stop` of an edited type stops everything for 3 s and is then refused (0 of 4 went through; start-usr 4 of 4); also one silent client makes EVERY apply --stop 2 s longer (3.7 s for 1.4), even one that only adds a guard."""
import json, os, subprocess, sys, threading, time

from port import *
from rig import *

def src(top, e='PRICE'):
    return top + SOURCE.replace('self.params.price', e)


def stream(make, dt):
    p = subprocess.Popen([TW, 'publish', '--cluster', 'cluster.toml'], stdin=subprocess.PIPE, text=True)
    children.append(p)
    n = [0]
    done = threading.Event()

    def run():
        while not done.wait(dt):
            p.stdin.write(json.dumps(make()) + '\n')
            p.stdin.flush()
            n[0] += 1
    t = threading.Thread(target=run, daemon=True)
    t.start()

    def stop():
        done.set()
        t.join()
        p.stdin.close()
        p.wait(30)
        return n[0]
    return stop


V = lambda v: src('', f'{v}00 + self.params.price')


def slow():
    c = up(V(1))
    o = c.now() - time.time_ns()
    period = 0.1 if CONTROL else 5
    stream(lambda: {'port': 'vehicle', 'progress': {'time_ns': time.time_ns() + o, 'microstep': 0}}, period)
    time.sleep(period + 0.3)
    r = c.tw('apply', release(V(2).replace('price: int = 0', 'price: int = 0\n        fee: int = 0'), 7), '--stop', ok=None)
    return (r.returncode != 0, repr(r.stdout + r.stderr))


main(slow)
