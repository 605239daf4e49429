// A slow disk. The node uses fsync only for directories.
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { return usleep(100000), syscall(SYS_fsync, fd); }
