# Under a login shell, a container ended before its devices were stopped

**Found by** a model testing devices from outside: `login-shell-leaves-device-running`.

**Cause.** `su -` names its shell `-bash`. The node did not know that for a shell, took it for a supervisor, and so started no parent to keep the container.

**Fix.** The dash is left out before the name is looked up. It costs nothing, and no other code goes by a program's name.

**Test.** `Container.WithALoginShellOutlastsItsNodeToo` failed before.
