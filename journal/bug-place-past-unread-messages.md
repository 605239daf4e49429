# A subscriber's place moved past messages that its program never had

Found by models testing the clients and the reports from outside: `clients-python-ctrl-c-swallows-a-message`, `clients-tail-acknowledges-unread-socket`, `reports-tail-glues-message-to-torn-line` and `clients-cursor-skips-messages-after-restart`.

In each, something short of the reader's having the message was taken for it.

| How it showed | Cause | Fix |
|---|---|---|
| Nine restarts by Ctrl-C in ten lost a message | The signal stayed pending while the wait took a message, and was raised on the way out | Python peeks, decodes, checks for signals, and only then moves the place. |
| 200 of 200 lines were acknowledged to a socket that nobody read | Only a FIFO was waited for | It waits until `SIOCOUTQ` is zero. That also happens when the reader dies, but the kernel resets the socket first, so it reads `SO_ERROR` afterwards. |
| After a full disk, a message was glued to its own stump | `tail` appended without looking | It ends the unfinished line first, as `publish` does. |
| A cursor ending in `-0.0` resumed 1,447 messages late | The leader's word for "still asking the other copies" was kept as a place | A subscription begins only once each shard has given a real place. Such a cursor from an earlier version is refused. |

Checking for signals only after the wait would have left the decoding of a thousand messages open. Cutting the stump off would give a file of pure JSON, but the last line may be someone else's, so it stays.
The cursor is mended in the client, because the first message or heartbeat already tells the place, and a leader that delayed its answer would need another state.

## What cannot be closed

A signal between the library's return and the program's own next step. Of a TCP socket or a terminal, `tail` cannot know what has been read.

## Cost

Python copies each payload once more. A subscription from the start waits for the other copies' first answer.

## Tests

`tests/clients/places_test.cpp` and `python/tests/interruptions_test.py`. A first form of the latter raised the signal from a dataclass's `__post_init__`, which decoding never calls.

## Python's `take` still skipped messages

Found by a model testing the clients from outside.

| Find | How it showed | Cause |
|---|---|---|
| `python-take-interrupt-skips-batch` | One Ctrl-C in twelve moved the cursor past 1,000 messages. | Moving the place took long, and a signal in that time was raised in the Python wrapper, which dropped the list. |
| `python-take-drops-sound-messages` | One message that could not be decoded took the 90 before it along. | The whole batch was dropped for the exception. |

**Fix.** The extension only offers messages. The wrapper then sets `given` and returns, and the place moves at the start of the next call. CPython runs handlers at calls and loops, but not at an assignment or a return, so `batch = books.take()` has either the batch or the old place.
`next` and iteration had the same window, though a short one. A batch now ends before a message that cannot be decoded, and the next call raises for that one alone.

Giving the program the extension's method with no wrapper would only have moved the loss into the program's own frame.

**Cost.** A batch counts towards the subscription's window until the next call.

**Tests.** `test_a_busy_reader_that_is_interrupted_...` in `interruptions_test.py`, and `test_a_message_that_cannot_be_decoded_...` in `client_test.py`. Both failed before, the first for all three ways to read.

### A call with `**`, or through C

A model testing that fix found `python-take-by-keywords-loses-batch`. CPython does not inline such a call, and runs handlers once it has returned, before the result is stored. By then none of our code is running.
These were weighed:

| Option | Why not |
|---|---|
| Give the batch again if it is freed while its caller is still at that instruction | A C caller, as in `list(map(store, iter(books.next, None)))`, frees what it has dealt with at that same instruction. It would get those twice. |
| Trace the caller's frame until its next instruction | It displaces a debugger's or a coverage tool's trace function. |
| Hold signals back until the next call | Ctrl-C would not reach a program that is busy with its batch. |

**Fix.** The first option, with a test that tells the two apart. A C caller frees what it has dealt with either with no exception, or before the traceback has the caller's frame. A result that is thrown away is freed after that, as the frame's stack is unwound.
So `Handover` watches the batch's first message with a C finalizer, which sees the exception. The batch is offered again only if the traceback starts at the call that fetched it. A `for` instruction does not count, since its iterator may hold a batch that was partly dealt with. `next(iter(books))` had the same window, and is covered.

**Cost.** A frame object and a table entry for each call, and a lookup as each message is freed. A debugger that holds the wrapper's frame keeps the message alive, and so hides the loss.
What C code collects, as in `list(islice(books, 10))`, is the program's once it has it: if that list is dropped, only the last message comes again.

**Tests.** `test_a_result_that_a_signal_takes_...` failed before in all four ways to call. `test_what_a_c_caller_has_passed_on_...` guards against repeats.

The earlier test stored a batch by `got[len(got):] = books.take()`, and once lost its first. Until Python specialises that `len`, it runs handlers after it, with the batch still on the stack. Cold code lost a batch there in 4% of interruptions, before and after this fix, and none in 130,000 with `+=`. It now uses `extend`.

### `*` and `**` from Python 3.12

A model that tested this fix found `fixb-py312-batch-given-twice`. In `f(*map(store, batches))`, a `store` that raised had its batch given again, with no signal. It seems that 3.12 frees the iterator while the call's instruction unwinds, which looks just like a lost result.
A duplicate with no signal is worse than the old bug, so from 3.12 a call with `*` or `**` is no longer watched. That reopened the loss there, as `python-312-take-by-keywords-loses-batch`.
The `by_star` case of `test_what_a_c_caller_has_passed_on_...` shows the duplicate, but only under 3.12. The suite and the known issues run under 3.11.

**Fix.** Python 3.12 does inline such a call if it is of a plain function, though not of a bound method, and then runs no handler as it returns. So `take` and `next` are functions that each subscription makes for itself.

**Cost.** They are attributes of a subscription, and no longer of its class.

**Test.** `by_keywords` and `by_star` of `test_a_result_that_a_signal_takes_...` now run under any Python. Under 3.12 both failed before the fix. Under 3.11 they pass without it.

That left `partial(books.take)(**options)`, which goes through C and so was neither inlined nor watched.

### Messages that note a read

Each fix so far asked the interpreter how a message came to be freed, and each version of Python answered differently. What matters is only whether the program has seen it.

**Fix.** `Message` is now a native type whose three fields note a read. A batch is offered again only if all its messages were freed unread during an exception, before the next call. So nothing that was read comes twice.
The inspection of frames and opcodes is gone, and `take` and `next` are methods again.

| Option | Verdict |
|---|---|
| Keep the named tuple | Unpacking and C code read a tuple's items with no call, so a read cannot be seen. |
| A class in Python, with properties and `__del__` | `__del__` does not see the exception, and a signal's handler can run inside either. |
| Offer again whatever was freed unread, with or without an exception | A program that calls `next()` to pass over a message would get it for ever. |
| A native type | Chosen. |

**Cost.** A message still unpacks, compares and pickles, but is no tuple.

**Tests.** `test_a_result_that_a_signal_takes_...` no longer skips a form, and `test_a_batch_comes_again_only_if_...` needs no signal. The suite runs them under 3.11, and I ran them by hand under 3.12.
