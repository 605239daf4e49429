# Under an init and a script, a node's crash left its devices running

Closes `clients6-row7-init-above-script-leaves-device-running`. Found by a model testing the clients from outside.

**How it showed.** Process 1 of a container ran a script, which ran the node, as with `docker run --init`. When the node was killed the script ended, then the init, and the kernel killed the fail-safe process before it had stopped the device.

**Cause.** Only process 1 and its children got the parent that waits for the fail-safe process.

**Fix.** In a PID namespace, the node looks past shells and common wrappers, such as `su` and `timeout`, for process 1.

| Option, on paper | Why not |
|---|---|
| The waiting parent for every node in a namespace | SIGSTOP cannot be passed on, so a program that supervises nodes in a container could no longer pause one. |
| The fail-safe process traces one idle thread of the node, which keeps the node's death from its parent | It works under any wrapper, but containers may forbid `ptrace`, and it would get in the way of debuggers and of the node's own `exec`. |

**Test.** `Container.WithAnInitAboveAScriptOutlastsItsNodeToo` failed without the fix.

**Cost.** Such a node has one more process, and `$!` in the script names that one. It passes on every signal but SIGSTOP.

**Left.** Wrappers are known by their names. Another program, such as a Python script, must still `exec` the node.
