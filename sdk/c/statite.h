/* Write Statite apps in C or C++: version 1 of the interface between app and host.
 *
 * An app defines the handlers that it wants and keeps its state in ordinary variables. It has no code to
 * save or restore them, and cannot tell when it moves to another host. Each handler call is one turn, and
 * nothing that a turn emits is seen until the turn is on two hosts' disks.
 *
 * A host call that names a capability needs it granted in statite.toml.
 */
#ifndef STATITE_H
#define STATITE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define STATITE_HANDLER(name) __attribute__((export_name(#name))) void name
#define STATITE_CALL(name) __attribute__((import_module("statite_v1"), import_name(#name)))

/* The largest input, output, effect body or answer. */
#define STATITE_MAX_PAYLOAD 65536

/* Why a host call was declined. */
enum { STATITE_TOO_LARGE = -1, STATITE_TOO_MANY = -2, STATITE_INVALID = -3, STATITE_NOT_FOUND = -4 };

enum statite_level { STATITE_ERROR, STATITE_WARN, STATITE_INFO, STATITE_DEBUG };

/* Handlers. `len` is the length of the turn's payload, which statite_payload fetches. */

/* The first turn. The payload is the arguments that the session was created with. */
STATITE_HANDLER(statite_start)(size_t len);
/* A client attached for the first time, or has joined afresh after it was removed. */
STATITE_HANDLER(statite_joined)(uint32_t client);
/* A client has left. One that is away has been silent for 2 s, and may return. The others can only join again. */
enum statite_departure { STATITE_AWAY, STATITE_EXPIRED, STATITE_FELL_BEHIND, STATITE_BARRED };
STATITE_HANDLER(statite_left)(uint32_t client, enum statite_departure why);
/* A client is back, before its next input. If it is `afresh` it has lost all that it knew, and may not have been away. */
STATITE_HANDLER(statite_returned)(uint32_t client, uint32_t afresh);
/* Each client's inputs arrive exactly once and in order. */
STATITE_HANDLER(statite_input)(uint32_t client, size_t len);
STATITE_HANDLER(statite_timer)(uint64_t id);
/* The service answered an effect. Answers arrive in order, and the payload is the body. */
STATITE_HANDLER(statite_answer)(uint64_t effect, uint32_t status, size_t len);

/* A call's result, once for each. `status` is the service's, and the payload its body. With these two the payload is the
 * reason. After STATITE_UNKNOWN, later calls to that service wait until statite_call_give_up. */
enum {
    /* No byte of the call has left, and none will. */
    STATITE_NOT_SENT = -1,
    /* The service may have carried the call out, or may yet. */
    STATITE_UNKNOWN = -2,
};
STATITE_HANDLER(statite_call_done)(uint64_t call, int32_t status, size_t len);
/* The session is being closed. No input follows, and the app has so many nanoseconds for the results of its calls. */
STATITE_HANDLER(statite_closing)(uint64_t within);

/* Only for `statite session upgrade`. The running version gives its data with statite_export_data, and the new one
 * gets it as its payload, of any length, in place of statite_start. If either fails, the old version carries on. */
STATITE_HANDLER(statite_export)(void);
STATITE_HANDLER(statite_import)(size_t len);

/* Lets an app handle a timer or an answer in steps, if its turn has failed while inputs were unfinished. See "Inputs that
 * take several turns" in the documents. */
__attribute__((export_name("statite_retry"))) int32_t statite_retry(int32_t failures);

/* For an app with a garbage collector. If a turn runs out of memory or time, it is undone, this is called in a turn of
 * its own, and the event is tried once more. If it is known to have run out of time, the payload is the limit in
 * nanoseconds, as a uint64_t. Otherwise it is empty. */
__attribute__((export_name("statite_collect"))) void statite_collect(void);

/* A job's result, exactly once for each. Unless the status is STATITE_JOB_DONE, the payload is the reason. */
enum { STATITE_JOB_DONE, STATITE_JOB_FAILED, STATITE_JOB_TIMED_OUT, STATITE_JOB_CANCELLED, STATITE_JOB_UNAVAILABLE };
STATITE_HANDLER(statite_job_done)(uint64_t job, uint32_t status, size_t len);

/* These two are not turns. They are called in a worker: another instance of the module, with variables of its own.
 * The first comes before any job, and its payload is the worker's name. The second's payload is the job's arguments. */
enum {
    /* The job has had its result, and is run only for the state that it leaves. */
    STATITE_JOB_WARM_UP = 1,
    /* The job continues one that this instance has not run. */
    STATITE_JOB_LOST_STATE = 2,
};
STATITE_HANDLER(statite_worker_start)(size_t len);
STATITE_HANDLER(statite_job_run)(uint32_t flags, size_t len);

/* Host calls. */

/* Copies up to `capacity` bytes of the turn's payload, and returns its whole length. */
STATITE_CALL(payload) size_t statite_payload(void *into, size_t capacity);
/* Fails the turn, with the message as the reason. */
STATITE_CALL(abort) __attribute__((noreturn)) void statite_abort(const char *message, size_t len);
/* The same, and the session is suspended, whatever the turn's event is. */
STATITE_CALL(suspend) __attribute__((noreturn)) void statite_suspend(const char *message, size_t len);

/* output: sends to one client, or to all that have joined. Returns 0, or why not. `send` returns STATITE_GONE if
 * the client never joined, or has expired or been removed. */
enum { STATITE_GONE = 1 };
STATITE_CALL(send) int32_t statite_send(uint32_t client, const void *payload, size_t len);
STATITE_CALL(broadcast) int32_t statite_broadcast(const void *payload, size_t len);

/* output: up to 1 MiB that a slow or absent client simply misses. It reaches only clients that have asked for its track,
 * from 0 to 15. If it is `dependent`, they get it only if they got the one before it. Returns 0, or why not. */
STATITE_CALL(send_transient)
int32_t statite_send_transient(uint32_t client, uint32_t track, uint32_t dependent, const void *payload, size_t len);
STATITE_CALL(broadcast_transient)
int32_t statite_broadcast_transient(uint32_t track, uint32_t dependent, const void *payload, size_t len);

/* clock: nanoseconds since the session started. It never goes back. */
STATITE_CALL(clock) uint64_t statite_clock(void);
/* wall_clock: nanoseconds since 1970 on the current host. It may jump when the session moves. */
STATITE_CALL(wall_clock) uint64_t statite_wall_clock(void);
/* random: cryptographically secure bytes. */
STATITE_CALL(random) void statite_random(void *into, size_t len);
/* probe: a value that is local to the current host. */
STATITE_CALL(probe) uint64_t statite_probe(void);

/* timers: asks for statite_timer once statite_clock reaches `deadline`. Returns 0, or why not. */
STATITE_CALL(timer_set) int32_t statite_timer_set(uint64_t id, uint64_t deadline);
STATITE_CALL(timer_cancel) void statite_timer_cancel(uint64_t id);

/* log: writes a line to the current host's log. So does printf. */
STATITE_CALL(log) void statite_log(enum statite_level level, const char *line, size_t len);

/* assets: copies up to `capacity` bytes from `offset` on. Returns the asset's whole length, or why not.
 * The same files can be opened with fopen, under /assets. */
STATITE_CALL(asset_read)
int32_t statite_asset_read(const char *name, size_t name_len, size_t offset, void *into, size_t capacity);

/* service: posts `body` to `path` once this turn is safe. Returns the effect's number, or why not. */
STATITE_CALL(effect)
int64_t statite_effect(const char *path, size_t path_len, const void *body, size_t body_len);
/* In `statite_answer` and `statite_call_done`, 1 if the payload is only the start of the service's body. The status is the true one. */
STATITE_CALL(answer_is_cut) uint32_t statite_answer_is_cut(void);

/* services: calls a service that statite.toml names, once this turn is safe. `body` may be up to 12 MiB. `timeout` is in
 * nanoseconds, or 0 for none. Returns the call's number, or why not. */
struct statite_header {
    const char *name;
    size_t name_len;
    const char *value;
    size_t value_len;
};
STATITE_CALL(call)
int64_t statite_call(const char *service, size_t service_len, const char *method, size_t method_len, const char *path,
                     size_t path_len, const struct statite_header *headers, size_t header_count, const void *body,
                     size_t body_len, uint64_t timeout);
/* Lets later calls overtake one whose outcome is unknown. Returns 0, or why not. */
STATITE_CALL(call_give_up) int32_t statite_call_give_up(uint64_t call);
/* In `statite_call_done`: copies up to `capacity` bytes of the answer's headers, each a line of the form `name: value`,
 * and returns their whole length. */
STATITE_CALL(answer_headers) size_t statite_answer_headers(void *into, size_t capacity);

/* Has a worker that statite.toml names run a job, once this turn is safe. `args` may be up to 1 MiB. Unless `continues`
 * is 0, the job needs the state that this worker's previous job left. Returns the job's number, or why not. */
STATITE_CALL(job_submit)
int64_t statite_job_submit(const char *worker, size_t worker_len, const void *args, size_t len, uint32_t continues);
/* In statite_job_run: appends to the result. More than 64 KiB in all fails the job. Returns 0, or why not. */
STATITE_CALL(job_return) int32_t statite_job_return(const void *bytes, size_t len);

/* During statite_export: appends to the data that the new version gets. Returns 0, or why not. */
STATITE_CALL(export_data) int32_t statite_export_data(const void *bytes, size_t len);

/* The bytes to which memory can grow. A garbage collector needs it, to run before they are used up. */
STATITE_CALL(memory_limit) uint64_t statite_memory_limit(void);

/* While this is set, inputs wait and are not acknowledged. It is for an app that needs a timer or an answer before it
 * can handle any, and has no effect while neither is pending. A failed turn clears it. */
STATITE_CALL(hold_inputs) void statite_hold_inputs(uint32_t holds);

/* Whether it is still set. If the app has not cleared it, a turn has failed and its event has been dropped. */
STATITE_CALL(inputs_held) uint32_t statite_inputs_held(void);

/* In statite_input: the app will finish with this input in a later turn, and calls it `ticket`. Returns 0, or why not. */
STATITE_CALL(input_continues) int32_t statite_input_continues(uint32_t client, uint64_t ticket);
/* The app has finished with it. Unless `len` is 0, the client is told that the input failed, and why. */
STATITE_CALL(input_ended) void statite_input_ended(uint32_t client, uint64_t ticket, const char *why, size_t len);
/* After this turn, and before any other event, statite_retry is called until it returns 0. */
STATITE_CALL(turn_continues) void statite_turn_continues(void);

#ifdef __cplusplus
}
#endif

#endif
