# The client for C

**The problem.** A roaming vehicle had to be written in C++20, and be rebuilt for each minor version of the library. Many vehicles' controllers are written in C, and Rust and Java can call nothing else.

## Who encodes a message

| Option | For | Against |
|---|---|---|
| `types --c` writes an encoder and a decoder for each struct. This was the design. | As quick as C++. | The codec's rules, with those for messages that grow, would be copied into every vehicle's source, where no fix reaches them. Each further language needs a generator. Lists need an allocator in generated code. |
| **It writes only the struct and a description, and the library walks the struct by that.** | One codec, which is fuzzed against the C++ one. Another language needs only C's layout. The same description is what the federation checks. | It interprets, and it must compute the layout as a compiler does. |

Only the second was built. Fields that touch are copied as one run, and a struct with no padding or booleans is one `memcpy`. Each call is given the struct's size, which catches most mix-ups of types. A test compiles a header with every kind of field, and sends it through a node and back.

The description is JSON, so that a binding can pass it as a plain string. It comes from the federation file and not from a running node, since a vehicle's build should need no cluster.

## One library, or a layer on the C++ one

`libtagwarden-client` has the minor version in its soname. A layer that loaded it would have tied each vehicle to that. So `libtagwarden-c.so.1` has the whole client in it, 3.6 MB on arm64, and exports only what `symbols.map` lists.

## Figures

`languages_bench` ran against one node on eight cores of a busy host, C++ and C in turn. Each cell has the median and the range of six runs, in µs of the client process's processor time.

| | C++ | C | |
|---|---|---|---|
| A message of 20 bytes | 0.59 (0.52-0.67) | 0.69 (0.58-0.72) | 17% more, but see below |
| Millions of those a second | 2.07 (1.76-2.48) | 1.99 (1.75-2.46) | |
| A message of 16 kB | 13.6 (11.2-15.5) | 14.2 (12.1-15.2) | |
| A lone vehicle's tick, with 20 bytes | 238 (215-246) | 257 (180-289) | Nearly all of it is waking cold threads. |
| The same with 16 kB | 333 (260-384) | 336 (315-385) | |

**The 17% was mostly noise.** One run of a million messages differs from the next by up to a factor of two, most likely as the two threads meet at the publisher's lock more or less often, so six runs cannot show a tenth. The benchmark now takes turns 30 times. With the same library, the medians of a small message in five such runs on three cores were:

| C++ | C | More |
|---|---|---|
| 0.641 | 0.651 | 2% |
| 0.595 | 0.644 | 8% |
| 0.558 | 0.587 | 5% |
| 0.612 | 0.659 | 8% |
| 0.571 | 0.637 | 12%, under `perf record` |

In that profile the C layer's own functions had 5.7% of C's time, which bounds what a quicker encoder could gain. So it was left as it is. The rest is shared: the lock, the outbox and waking the client's thread.

**Wrong guess.** We took the extra tenth of a microsecond for three resizes of the message's buffer, and removed them without a profile.

## What failed

- **The example's first dead spot was none.** Its `cut_until` gave a time one period ahead, again and again. But what TCP sends is held only until the time that it was first told, so the vehicle drove on with commands that were 20 ms late. The answer must be past the deadline.
- **`qemu-aarch64` refuses the `clone` that starts the fail-safe's process.** The roamer then refuses to open, as it should. So the emulated vehicle says that its drive has a watchdog of its own, and that process is untried on arm64.
- Debian's libraries for arm64 are unpacked into the build folder, since adding an architecture changes the whole host. `dpkg-shlibdeps` cannot see them there, so the package's dependencies are written out.
