// Preloaded, this records how to undo each write at an offset, until its file is next synced. The records are in the
// directory $UNSYNCED, in a file named by the inode: the offset, the file's size and a length, and then the bytes that
// were overwritten. A sync takes 2 ms, so that a power cut can fall within one.
//
// A directory's record is `names-INODE`, with a line for the inode and name of each entry that it had at its last sync.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { PATH_BYTES = 4200 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

// Returns the file's size.
static off_t find_undo(int file, char *path) {
    struct stat status;
    if (fstat(file, &status)) abort();
    snprintf(path, PATH_BYTES, "%s/%lu", getenv("UNSYNCED"), status.st_ino);
    return status.st_size;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    char path[PATH_BYTES], link[40], *old = malloc(length);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    pthread_mutex_lock(&lock);
    // The caller's descriptor may be direct, or only for writing.
    int reader = open(link, O_RDONLY | O_CLOEXEC);
    int64_t head[3] = {offset, find_undo(file, path), pread(reader, old, length, offset)};
    int undo = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    struct iovec parts[2] = {{head, sizeof head}, {old, head[2]}};
    if (head[2] < 0 || writev(undo, parts, 2) < 0) abort();
    close(undo);
    close(reader);
    free(old);
    ssize_t written = syscall(SYS_pwrite64, file, bytes, length, offset);
    pthread_mutex_unlock(&lock);
    return written;
}

static void record_names(int file) {
    char link[40], draft[PATH_BYTES], path[PATH_BYTES];
    struct stat status;
    if (fstat(file, &status)) abort();
    if (!S_ISDIR(status.st_mode)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    snprintf(draft, sizeof draft, "%s/draft-%d", getenv("UNSYNCED"), getpid());
    snprintf(path, sizeof path, "%s/names-%lu", getenv("UNSYNCED"), status.st_ino);
    DIR *directory = opendir(link);
    FILE *record = fopen(draft, "we");
    if (!directory || !record) abort();
    for (struct dirent *entry; (entry = readdir(directory));) fprintf(record, "%lu %s\n", entry->d_ino, entry->d_name);
    if (closedir(directory) || fclose(record) || rename(draft, path)) abort();
}

int fdatasync(int file) {
    char path[PATH_BYTES];
    usleep(2000);
    pthread_mutex_lock(&lock);
    find_undo(file, path);
    unlink(path);
    record_names(file);
    pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int file) { return fdatasync(file); }
