# The cipher's library

## The problem

A vehicle's tick is sealed and opened twice at each end, under a key that no other packet of that turn has. So what counts is the time to set a key and a nonce, and not the bytes a second.
In a profile of the vehicles, the cipher took 3.5 of 54 µs. A model with a hand-written cipher had saved 5 µs for both ends together, which is the most to be had. We write no cipher of our own.

## Options

Nanoseconds to seal a packet, on an AMD EPYC with VAES beside other work. Each figure is the median of 400 runs of 24 packets under random keys out of 3,000, after 96 KB of other memory.
The candidates took turns. The last column has one key, as between two nodes. All are Debian 12's.

| Library and cipher | 115 bytes | 430 | 1,200 | 32,000 |
|---|---|---|---|---|
| OpenSSL 3.0, AES-128-OCB, one context for the thread, as before | 489 | 488 | 579 | 3,520 |
| The same, with a context for each key | 1,217 | 1,235 | 1,374 | 3,420 |
| The same, through its provider's functions and not EVP | 433 | 461 | 596 | 5,157 |
| OpenSSL, AES-128-GCM | 486 | 551 | 690 | 7,075 |
| The same, through its provider's functions | 375 | 443 | 585 | 6,945 |
| OpenSSL, ChaCha20-Poly1305 | 906 | 1,027 | 1,120 | 8,457 |
| libsodium 1.0.18, ChaCha20-Poly1305 | 777 | 1,254 | 1,750 | 25,127 |
| libsodium, AES-256-GCM, which it has only on x86 | 346 | 459 | 860 | 16,750 |
| Nettle 3.8, AES-128-GCM | 277 | 414 | 769 | 16,004 |
| libgcrypt 1.10, AES-128-GCM | 330 | 376 | 502 | 6,434 |
| **libgcrypt, AES-128-OCB** | **249** | **252** | **262** | **1,868** |

libgcrypt's OCB is the quickest at every size, and makes the same bytes as OpenSSL's, which a test checks. systemd needs that library, so hosts have it already. It was not measured on ARM.

I had guessed that EVP's look-ups by name were most of OpenSSL's time. Going round them saved a tenth at most.
A context for each key spares the key schedule, and loses twice as much to the cache.

The gain is about 0.25 µs a packet in this test, and so 1 µs of a tick, or 0.3 cores at 3,000 vehicles. It is too small to show in a run of the port beside that run's noise.
