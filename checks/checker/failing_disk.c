/* Preloaded into a node, this fails calls on some of its files. failing_disk.py writes the plan, while the node runs. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum kind { READS = 1, WRITES, SYNCS };

static struct {
    _Atomic int64_t kind, failed, error, to_spare, to_fail;
    char prefix[PATH_MAX];
} *plan;

__attribute__((constructor)) static void map_plan(void) {
    const char *path = getenv("FAILING_DISK");
    int file = path ? open(path, O_RDWR) : -1;
    void *mapped = mmap(NULL, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) {
        perror("FAILING_DISK");
        abort();
    }
    close(file);
    plan = mapped;
}

static bool is_struck(int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, plan->prefix, strlen(plan->prefix));
}

static bool fails(enum kind kind, int file) {
    /* The node's own log is evidence. */
    if (!plan || plan->kind != kind || file <= STDERR_FILENO || !is_struck(file)) return false;
    if (plan->to_spare-- > 0 || plan->to_fail-- <= 0) return false;
    plan->failed++;
    errno = plan->error;
    return true;
}

#define FAILING(kind, file, failure, type, name, parameters, arguments) \
    type name parameters { \
        static type(*_Atomic next) parameters; \
        if (!next) next = dlsym(RTLD_NEXT, #name); \
        return fails(kind, file) ? failure : next arguments; \
    }
#define ON_FILE(kind, type, name, parameters, arguments) FAILING(kind, f, -1, type, name, parameters, arguments)

FAILING(READS, dirfd(folder), NULL, struct dirent64 *, readdir64, (DIR *folder), (folder))
ON_FILE(READS, ssize_t, read, (int f, void *to, size_t n), (f, to, n))
ON_FILE(READS, ssize_t, readv, (int f, const struct iovec *to, int n), (f, to, n))
ON_FILE(READS, ssize_t, pread64, (int f, void *to, size_t n, off64_t at), (f, to, n, at))
ON_FILE(READS, ssize_t, preadv, (int f, const struct iovec *to, int n, off_t at), (f, to, n, at))
ON_FILE(READS, ssize_t, preadv2, (int f, const struct iovec *to, int n, off_t at, int flags), (f, to, n, at, flags))
ON_FILE(WRITES, ssize_t, write, (int f, const void *from, size_t n), (f, from, n))
ON_FILE(WRITES, ssize_t, writev, (int f, const struct iovec *from, int n), (f, from, n))
ON_FILE(WRITES, ssize_t, pwrite64, (int f, const void *from, size_t n, off64_t at), (f, from, n, at))
ON_FILE(WRITES, ssize_t, pwritev, (int f, const struct iovec *from, int n, off_t at), (f, from, n, at))
ON_FILE(WRITES, ssize_t, pwritev2, (int f, const struct iovec *from, int n, off_t at, int flags), (f, from, n, at, flags))
ON_FILE(WRITES, int, ftruncate64, (int f, off64_t length), (f, length))
ON_FILE(SYNCS, int, fsync, (int f), (f))
ON_FILE(SYNCS, int, fdatasync, (int f), (f))
