/* QuickJS as a Statite app. This file only passes values between the two; prelude.js is the interface. */
#include <malloc.h>
#include <stdlib.h>
#include <string.h>

#include "quickjs.h"
#include "statite.h"

static const char prelude[] = {
#include "prelude.inc"
    0};

/* A little less than the stack that sdk/c/build.sh gives a module. */
enum { STACK_BYTES = 224 << 10 };

/* An endless loop in a retry would keep inputs waiting for ever. So after this many steps, the rest must fit in one turn.
 * Many handlers side by side are no loop, so steps count only after so many passes over the queue of jobs. */
enum { MOST_STEPS = 1 << 16, UNCOUNTED_PASSES = 64 };

/* The reserve is in small blocks, so that most of it can be had again after it has been used. */
enum { RESERVE_BLOCKS = 128, RESERVE_BLOCK_BYTES = 1 << 10 };

/* More than taking an answer needs, besides its body. */
enum { ANSWER_OVERHEAD_BYTES = 16 << 10 };

/* Garbage is collected early only if no block of this share of memory is free, and at most once in about so many bytes. */
enum { AMPLE_SHARE = 16, LEAST_GARBAGE_BYTES = 16 << 10 };

/* Each job of a chain would search the rest of it for a handler. So once a turn's searches have passed this many
 * promises, the others look only nearby. A handler at the chain's end has been found by then. */
enum { SEARCHED_PER_TURN = 1 << 21, SEARCHED_NEARBY = 32 };

enum { PAGE_BYTES = 64 << 10 };

/* In jobs.c. */
bool collect(JSContext *js);
void collect_as_usual(JSContext *js);
bool has_new_threshold(JSContext *js);
void put_off_collection(JSContext *js, uint64_t limit);
void collect_within(JSContext *js, size_t bytes);
bool is_making_buffer(JSContext *js);
void reject_next_job(JSContext *js, JSValue error);
void cancel_next_job(JSContext *js);
uint32_t count_jobs(JSContext *js);
JSValueConst result_of_next_job(JSContext *js);
void reject_promise(JSContext *js, JSValue promise, JSValue error);
JSPromiseHook date_promise;
uint32_t date_of_next_job(JSContext *js);
bool is_next_job_awaited_by(JSContext *js, JSValueConst function, uint32_t *budget);
JSValue decode_ascii(JSContext *js, const uint8_t *text, size_t len);
JSValue encode_ascii(JSContext *js, JSValueConst value);

static JSContext *js;
static uint32_t turns;
/* What the next call of statite_retry is to do. */
static enum {
    NOTHING,
    /* Run the handlers that a client's event has woken, and all the jobs behind them. */
    RUN_JOBS,
    /* While a failed turn is retried, each job has a turn of its own. */
    RUN_ONE_JOB,
    SUSPEND,
} next_step;
static uint32_t steps, passes, jobs_left_in_pass;
/* The promise of the function that the last step has dropped, if it has. */
static JSValue dropped;
/* What the prelude returned: one function for each event. */
static JSValue handlers;

/* Memory that is kept from the app, so that its inputs can be failed when it has used up the rest. */
static void *reserve[RESERVE_BLOCKS];
static uint32_t reserved;

static void fill_reserve(void) {
    while (reserved < RESERVE_BLOCKS && (reserve[reserved] = malloc(RESERVE_BLOCK_BYTES))) reserved++;
}

static void free_reserve(void) {
    while (reserved) free(reserve[--reserved]);
}

static bool has_room(size_t size) {
    /* Otherwise the compiler takes an unused allocation to succeed. */
    void *volatile bytes = malloc(size);
    bool found = bytes;
    free(bytes);
    /* Otherwise the host would put a later exception down to a lack of memory. */
    if (!found) statite_memory_limit();
    return found;
}

static uint64_t memory_limit;
/* The bytes that this turn has taken, and not freed, in blocks too large for `collect_in_time` to keep room for. */
static uint64_t large_bytes;
/* This turn has run out of time once, and a collection takes most of that. So it makes none unless memory is short. */
static bool lacks_time;
/* It has run out of time once, and so many more collections fit in half of that, besides one that is put off. */
static bool counts_collections;
static uint64_t collections_left;

static void end_second_try(void) {
    if (lacks_time || (counts_collections && !collections_left)) collect_as_usual(js);
    lacks_time = counts_collections = false;
}

static bool can_grow_by(uint64_t bytes) {
    return ((uint64_t)__builtin_wasm_memory_size(0) << 16) + bytes <= memory_limit;
}

static bool lacks_room_for(uint64_t bytes) { return !can_grow_by(bytes + LEAST_GARBAGE_BYTES) && !has_room(bytes); }

/* The next turn may be like the last. */
static void collect_after_large_blocks(void) {
    uint64_t bytes = large_bytes < memory_limit / 2 ? large_bytes : memory_limit / 2;
    large_bytes = 0;
    if (bytes && lacks_room_for(bytes)) JS_RunGC(JS_GetRuntime(js));
}

/* QuickJS collects cycles once its heap has grown by half, which may be beyond the limit. A turn that runs out is undone,
 * garbage and all, so every later one would run out too. Free bytes may be scattered, so this tries for a block.
 * `uncounted` bytes have been taken already, and QuickJS has yet to add them to its heap's size. */
static void collect_in_time(size_t uncounted) {
    size_t ample = memory_limit / AMPLE_SHARE, room = ample;
    if (can_grow_by(ample)) return;
    while (room > 2 * LEAST_GARBAGE_BYTES && !has_room(room)) room /= 2;
    if (room < ample) collect_within(js, uncounted + room / 2);
}

static void review_threshold(size_t uncounted) {
    if (counts_collections && has_new_threshold(js)) {
        if (collections_left) collections_left--;
        if (!collections_left) put_off_collection(js, memory_limit);
    }
    collect_in_time(uncounted);
    /* Neither of those changes is a collection. */
    if (counts_collections) has_new_threshold(js);
}

/* An exception that nothing caught fails the turn. */
static JSValue checked(JSValue value) {
    if (!JS_IsException(value)) return value;
    const char *message = JS_ToCString(js, JS_GetException(js));
    if (!message) message = "an exception that cannot be shown";
    statite_abort(message, strlen(message));
}

static void *allocate(size_t size) {
    void *bytes = js_malloc(js, size + 1);
    if (!bytes) checked(JS_EXCEPTION);
    return bytes;
}

/* Returns NULL if there is no such asset. The bytes end in a zero, as JS_Eval needs. */
static char *read_asset(const char *name, size_t *len) {
    int32_t size = statite_asset_read(name, strlen(name), 0, NULL, 0);
    if (size < 0) return NULL;
    char *bytes = allocate(*len = size);
    statite_asset_read(name, strlen(name), 0, bytes, size);
    bytes[size] = 0;
    return bytes;
}

/* Resolves every `.` and `..`, where QuickJS resolves only those at the start. Each module thus has one name. */
static char *name_module(JSContext *js, const char *importer, const char *path, void *unused) {
    const char *slash = strrchr(importer, '/');
    size_t len = path[0] == '.' && slash ? slash + 1 - importer : 0;
    char *name = memcpy(allocate(len + strlen(path) + 1), importer, len);
    for (size_t part; *path; path += part + (path[part] == '/')) {
        part = strcspn(path, "/");
        bool has_parent = len && (len < 3 || memcmp(name, "../", 3) != 0);
        if (part == 2 && !memcmp(path, "..", 2) && has_parent) {
            while (--len && name[len - 1] != '/') continue;
        } else if (part > 1 || (part == 1 && *path != '.')) {
            memcpy(name + len, path, part);
            len += part;
            name[len++] = '/';
        }
    }
    name[len ? len - 1 : 0] = 0;
    return name;
}

static JSModuleDef *load_module(JSContext *js, const char *name, void *unused) {
    size_t len;
    char *source = read_asset(name, &len);
    if (!source) return JS_ThrowReferenceError(js, "there is no module `%s` among the assets", name), NULL;
    JSValue module = JS_Eval(js, source, len, name, JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY);
    js_free(js, source);
    if (JS_IsException(module)) return NULL;
    /* The context keeps a reference of its own. */
    JS_FreeValue(js, module);
    return JS_VALUE_GET_PTR(module);
}

/* Host calls. The prelude passes only numbers, as `number`, and Uint8Arrays, as `bytes`, except where noted. */

#define HOST_CALL(name) static JSValue host_##name(JSContext *js, JSValueConst self, int argc, JSValueConst *argv)

typedef struct {
    uint8_t *at;
    size_t len;
} Bytes;

static Bytes bytes(JSValueConst value) {
    Bytes bytes;
    bytes.at = JS_GetUint8Array(js, &bytes.len, value);
    if (!bytes.at) checked(JS_EXCEPTION);
    return bytes;
}

static int64_t number(JSValueConst value) {
    int64_t number;
    if (JS_ToInt64(js, &number, value)) checked(JS_EXCEPTION);
    return number;
}

/* QuickJS reads and writes half of a surrogate pair as three bytes, which UTF-8 forbids. Returns NULL if there is none. */
static uint8_t *find_surrogate(uint8_t *at, const uint8_t *end) {
    for (; end - at >= 3 && (at = memchr(at, 0xed, end - at - 2)); at++) {
        if ((at[1] & 0xe0) == 0xa0 && (at[2] & 0xc0) == 0x80) return at;
    }
    return NULL;
}

static void replace_surrogates(Bytes text) {
    static const uint8_t replacement[] = {0xef, 0xbf, 0xbd};
    for (uint8_t *at = text.at; (at = find_surrogate(at, text.at + text.len));) memcpy(at, replacement, sizeof replacement);
}

/* Takes a string. */
HOST_CALL(encode) {
    JSValue ascii = encode_ascii(js, argv[0]);
    if (!JS_IsUndefined(ascii)) return ascii;
    size_t len;
    const char *text = JS_ToCStringLen(js, &len, argv[0]);
    if (!text) return JS_EXCEPTION;
    JSValue encoded = JS_NewUint8ArrayCopy(js, (const uint8_t *)text, len);
    JS_FreeCString(js, text);
    if (len && !JS_IsException(encoded)) replace_surrogates(bytes(encoded));
    return encoded;
}

HOST_CALL(decode) {
    Bytes text = bytes(argv[0]);
    JSValue ascii = decode_ascii(js, text.at, text.len);
    if (!JS_IsUndefined(ascii)) return ascii;
    if (!find_surrogate(text.at, text.at + text.len)) return JS_NewStringLen(js, (const char *)text.at, text.len);
    text.at = memcpy(allocate(text.len), text.at, text.len);
    replace_surrogates(text);
    JSValue decoded = JS_NewStringLen(js, (const char *)text.at, text.len);
    js_free(js, text.at);
    return decoded;
}

HOST_CALL(asset_read) {
    Bytes name = bytes(argv[0]), into = bytes(argv[2]);
    return JS_NewInt32(js, statite_asset_read((const char *)name.at, name.len, number(argv[1]), into.at, into.len));
}

HOST_CALL(send) {
    Bytes payload = bytes(argv[1]);
    return JS_NewInt32(js, statite_send(number(argv[0]), payload.at, payload.len));
}

HOST_CALL(broadcast) {
    Bytes payload = bytes(argv[0]);
    return JS_NewInt32(js, statite_broadcast(payload.at, payload.len));
}

HOST_CALL(send_transient) {
    Bytes payload = bytes(argv[3]);
    return JS_NewInt32(js, statite_send_transient(number(argv[0]), number(argv[1]), number(argv[2]), payload.at, payload.len));
}

HOST_CALL(broadcast_transient) {
    Bytes payload = bytes(argv[2]);
    return JS_NewInt32(js, statite_broadcast_transient(number(argv[0]), number(argv[1]), payload.at, payload.len));
}

HOST_CALL(export_data) {
    Bytes data = bytes(argv[0]);
    return JS_NewInt32(js, statite_export_data(data.at, data.len));
}

/* Hosts read it if a close finds the app unable to run. build.sh exports its address. */
char declines_statite_closing;
HOST_CALL(decline_closing) { return declines_statite_closing = 1, JS_UNDEFINED; }

HOST_CALL(hold_inputs) { return statite_hold_inputs(number(argv[0])), JS_UNDEFINED; }

HOST_CALL(input_continues) { return JS_NewInt32(js, statite_input_continues(number(argv[0]), number(argv[1]))); }

HOST_CALL(input_ended) {
    Bytes why = bytes(argv[2]);
    return statite_input_ended(number(argv[0]), number(argv[1]), (const char *)why.at, why.len), JS_UNDEFINED;
}

/* Takes any value. */
HOST_CALL(is_rejected) { return JS_NewBool(js, JS_PromiseState(js, argv[0]) == JS_PROMISE_REJECTED); }

/* Takes any value. */
HOST_CALL(is_fulfilled) { return JS_NewBool(js, JS_PromiseState(js, argv[0]) == JS_PROMISE_FULFILLED); }

HOST_CALL(clock) { return JS_NewFloat64(js, statite_clock()); }

/* Date reaches this clock through WASI, and would not notice a refusal. Importing it has
 * `statite check` ask for the grant. */
HOST_CALL(wall_clock) { return JS_NewFloat64(js, statite_wall_clock()); }

/* QuickJS does not start without randomness. */
HOST_CALL(random) {
    Bytes target = bytes(argv[0]);
    statite_random(target.at, target.len);
    return JS_UNDEFINED;
}

/* A module may import only what it is granted, so build.sh leaves the rest out. */

#ifdef GRANTS_log
HOST_CALL(log) {
    Bytes line = bytes(argv[1]);
    statite_log(number(argv[0]), (const char *)line.at, line.len);
    return JS_UNDEFINED;
}
#endif

#ifdef GRANTS_probe
HOST_CALL(probe) { return JS_NewBigUint64(js, statite_probe()); }
#endif

#ifdef GRANTS_timers
HOST_CALL(timer_set) { return JS_NewInt32(js, statite_timer_set(number(argv[0]), number(argv[1]))); }
HOST_CALL(timer_cancel) { return statite_timer_cancel(number(argv[0])), JS_UNDEFINED; }
#endif

#ifdef GRANTS_service
HOST_CALL(effect) {
    Bytes path = bytes(argv[0]), body = bytes(argv[1]);
    return JS_NewInt64(js, statite_effect((const char *)path.at, path.len, body.at, body.len));
}
#endif

#ifdef GRANTS_services
/* After the service, method, path, body and timeout come each header's name and value. */
HOST_CALL(call) {
    enum { BEFORE_HEADERS = 5 };
    Bytes service = bytes(argv[0]), method = bytes(argv[1]), path = bytes(argv[2]), body = bytes(argv[3]);
    size_t count = (argc - BEFORE_HEADERS) / 2;
    struct statite_header *headers = allocate(count * sizeof *headers);
    for (size_t i = 0; i < count; i++) {
        Bytes name = bytes(argv[BEFORE_HEADERS + 2 * i]), value = bytes(argv[BEFORE_HEADERS + 2 * i + 1]);
        headers[i] = (struct statite_header){(const char *)name.at, name.len, (const char *)value.at, value.len};
    }
    int64_t call = statite_call((const char *)service.at, service.len, (const char *)method.at, method.len,
                                (const char *)path.at, path.len, headers, count, body.at, body.len, number(argv[4]));
    js_free(js, headers);
    return JS_NewInt64(js, call);
}

HOST_CALL(call_give_up) { return JS_NewInt32(js, statite_call_give_up(number(argv[0]))); }

HOST_CALL(answer_headers) {
    Bytes into = bytes(argv[0]);
    return JS_NewInt64(js, statite_answer_headers(into.at, into.len));
}
#endif

/* These are the app's own jobs. Everywhere else in this file, a job is QuickJS's: the next step of a promise. */
#ifdef GRANTS_workers
HOST_CALL(job_submit) {
    Bytes worker = bytes(argv[0]), args = bytes(argv[1]);
    return JS_NewInt64(js, statite_job_submit((const char *)worker.at, worker.len, args.at, args.len, number(argv[2])));
}

HOST_CALL(job_return) {
    Bytes result = bytes(argv[0]);
    return JS_NewInt32(js, statite_job_return(result.at, result.len));
}
#endif

#define ENTRY(name) JS_CFUNC_DEF(#name, 2, host_##name)

static const JSCFunctionListEntry host_calls[] = {
    ENTRY(encode), ENTRY(decode), ENTRY(asset_read), ENTRY(send), ENTRY(broadcast),
    ENTRY(clock), ENTRY(wall_clock), ENTRY(random), ENTRY(export_data), ENTRY(hold_inputs),
    ENTRY(decline_closing),
    ENTRY(input_continues), ENTRY(input_ended), ENTRY(is_rejected), ENTRY(is_fulfilled),
    ENTRY(send_transient), ENTRY(broadcast_transient),
#ifdef GRANTS_workers
    ENTRY(job_submit), ENTRY(job_return),
#endif
#ifdef GRANTS_log
    ENTRY(log),
#endif
#ifdef GRANTS_probe
    ENTRY(probe),
#endif
#ifdef GRANTS_timers
    ENTRY(timer_set), ENTRY(timer_cancel),
#endif
#ifdef GRANTS_service
    ENTRY(effect),
#endif
#ifdef GRANTS_services
    ENTRY(call), ENTRY(call_give_up), ENTRY(answer_headers),
#endif
};

/* Events. */

/* Takes the arguments' references. */
static void call(const char *name, int argc, JSValue *argv) {
    JSValue handler = JS_GetPropertyStr(js, handlers, name);
    JS_FreeValue(js, checked(JS_Call(js, handler, JS_UNDEFINED, argc, argv)));
    JS_FreeValue(js, handler);
    while (argc) JS_FreeValue(js, argv[--argc]);
}

/* One of the prelude's values. */
static JSValue get(const char *name) { return checked(JS_GetPropertyStr(js, handlers, name)); }

/* Returns whether there was one. */
static bool run_job(void) {
    JSContext *failed;
    int ran = JS_ExecutePendingJob(JS_GetRuntime(js), &failed);
    if (ran < 0) call("threw", 1, (JSValue[]){JS_GetException(js)});
    return ran;
}

/* Whether an input's handler waits for the next job, and an earlier turn began that. */
static bool resumes_handler(uint32_t *budget) {
    uint32_t date = date_of_next_job(js);
    if (!date || date == turns || !JS_ToBool(js, get("mayYield"))) return false;
    if (*budget < SEARCHED_NEARBY) *budget = SEARCHED_NEARBY;
    JSValue handle = get("handle");
    bool is_awaited = is_next_job_awaited_by(js, handle, budget);
    JS_FreeValue(js, handle);
    return is_awaited;
}

static void end_event(void) {
    call("finish", 0, NULL);
    next_step = JS_ToBool(js, get("hasSuspension")) ? SUSPEND : NOTHING;
    if (next_step == SUSPEND) statite_turn_continues();
}

/* A turn lasts until no promise can make progress, or until a client's event has woken other inputs' handlers. If one
 * of those ran out of something in this turn, the event would be undone, and they would all go on waiting.
 * Work that no handler awaits, such as a loop over a queue, stays in the turn that wakes it. If it fails it is then undone
 * with that event, where a later turn would end it for good. Wherever the turn ends, what clients are told is true. */
static void run_jobs(void) {
    for (uint32_t budget = SEARCHED_PER_TURN; JS_IsJobPending(JS_GetRuntime(js)); run_job()) {
        if (!resumes_handler(&budget)) continue;
        next_step = RUN_JOBS;
        /* This comes first, so that the host has room for the waking input. */
        statite_turn_continues();
        return call("yield", 0, NULL);
    }
    end_event();
}

static void turn(const char *name, int argc, JSValue *argv) {
    turns++;
    if (next_step == RUN_ONE_JOB) return call(name, argc, argv), end_second_try();
    collect_after_large_blocks();
    fill_reserve();
    call(name, argc, argv);
    run_jobs();
    end_second_try();
}

static void track_rejection(JSContext *js, JSValueConst promise, JSValueConst reason, bool handled, void *unused) {
    call(handled ? "handled" : "rejected", 2, (JSValue[]){JS_DupValue(js, promise), JS_DupValue(js, reason)});
}

static JSValue payload(size_t len) {
    JSValue array = checked(JS_NewTypedArray(js, 1, (JSValue[]){JS_NewInt64(js, len)}, JS_TYPED_ARRAY_UINT8));
    statite_payload(bytes(array).at, len);
    return array;
}

static size_t size_if_large(void *bytes) {
    size_t size = malloc_usable_size(bytes);
    return size > memory_limit / AMPLE_SHARE / 2 ? size : 0;
}

/* The block may be from an earlier turn. */
static void *released(void *bytes) {
    size_t size = size_if_large(bytes);
    large_bytes -= size < large_bytes ? size : large_bytes;
    return bytes;
}

/* QuickJS ignores some failures to allocate. It drops a promise's job, for one, and the turn would end well with its
 * input not handled. So it never sees a failure. */
static void *granted(void *bytes, size_t size) {
    static const char message[] = "JavaScript is out of memory";
    if (!bytes && size) statite_abort(message, sizeof message - 1);
    large_bytes += size_if_large(bytes);
    static size_t since_last_try;
    size_t taken = malloc_usable_size(bytes);
    if (js && (since_last_try += taken) >= LEAST_GARBAGE_BYTES) since_last_try = 0, review_threshold(taken);
    return bytes;
}

/* malloc grows memory by a whole block, however much is free at its end, and so fails short of the limit. This has it
 * take the rest in pieces, which merge with that free end. Returns whether there was any to take. */
static bool grow_to_limit(void) {
    void **pieces = NULL;
    for (void **volatile piece; can_grow_by(2 * PAGE_BYTES) && (piece = malloc(PAGE_BYTES)); pieces = piece) *piece = pieces;
    if (!pieces) return false;
    for (void **next; pieces; pieces = next) next = *pieces, free(pieces);
    /* Otherwise the host would put a later exception down to a lack of memory. */
    return statite_memory_limit(), true;
}

/* No threshold can foresee a large block. */
static void *heap_calloc(void *unused, size_t count, size_t size) {
    void *bytes = calloc(count, size);
    if (!bytes && js && is_making_buffer(js)) {
        /* Otherwise the host would put a later exception down to a lack of memory. */
        statite_memory_limit();
        JS_RunGC(JS_GetRuntime(js));
        bytes = calloc(count, size);
    }
    if (!bytes && grow_to_limit()) bytes = calloc(count, size);
    return granted(bytes, count && size);
}

static void *heap_realloc(void *unused, void *bytes, size_t size) {
    void *moved = realloc(released(bytes), size);
    moved = granted(!moved && size && grow_to_limit() ? realloc(bytes, size) : moved, size);
    /* The turn may make one such block after another, and drop each. It has no threshold that would collect them. */
    if (lacks_time && size_if_large(moved) && large_bytes >= 2 * (uint64_t)size && lacks_room_for(size)) collect_within(js, 0);
    return moved;
}

static void *heap_malloc(void *unused, size_t size) { return heap_realloc(unused, NULL, size); }
static void heap_free(void *unused, void *bytes) { free(released(bytes)); }
static size_t heap_size_of(const void *bytes) { return malloc_usable_size((void *)bytes); }

static void create_engine(void) {
    static const JSMallocFunctions heap = {heap_calloc, heap_malloc, heap_free, heap_realloc, heap_size_of};
    memory_limit = statite_memory_limit();
    JSRuntime *runtime = JS_NewRuntime2(&heap, NULL);
    if (!runtime || !(js = JS_NewContext(runtime))) abort();
    JS_SetMaxStackSize(runtime, STACK_BYTES);
    JS_SetModuleLoaderFunc(runtime, name_module, load_module, NULL);
    JS_SetPromiseHook(runtime, date_promise, &turns);
    JS_SetHostPromiseRejectionTracker(runtime, track_rejection, NULL);
    JSValue host = checked(JS_NewObject(js));
    JS_SetPropertyFunctionList(js, host, host_calls, sizeof host_calls / sizeof *host_calls);
    JSValue install = checked(JS_Eval(js, prelude, sizeof prelude - 1, "prelude.js", JS_EVAL_FLAG_STRICT));
    handlers = checked(JS_Call(js, install, JS_UNDEFINED, 1, &host));
}

void statite_start(size_t len) {
    create_engine();
    turn("start", 1, (JSValue[]){payload(len)});
}

void statite_import(size_t len) {
    create_engine();
    turn("import", 1, (JSValue[]){payload(len)});
}

/* What ran after the data was taken would be lost, although its input was answered. So nothing does. */
void statite_export(void) {
    /* Jobs are left only if the session is suspended in one of them, which would fail the upgrade too. */
    while (JS_IsJobPending(JS_GetRuntime(js))) cancel_next_job(js), run_job();
    free_reserve();
    JS_RunGC(JS_GetRuntime(js));
    call("export", 0, NULL);
    JSValue data = get("data");
    while (JS_PromiseState(js, data) == JS_PROMISE_PENDING && run_job()) continue;
    bool is_ready = JS_PromiseState(js, data) == JS_PROMISE_FULFILLED;
    call("exported", 1, (JSValue[]){is_ready ? JS_PromiseResult(js, data) : JS_UNDEFINED});
    if (JS_ToBool(js, get("hasOtherHandlers"))) statite_turn_continues();
}

/* A job that has failed once gets an exception in its place. If it fails on that too, it is dropped, and its promise
 * is rejected. That needs memory, so it is a step of its own, which can be left out. */
static void run_one_job(uint32_t failures) {
    if (JS_IsObject(dropped)) {
        failures ? JS_FreeValue(js, dropped) : reject_promise(js, dropped, get("exhausted"));
        dropped = JS_UNDEFINED;
        return;
    }
    if (!JS_IsJobPending(JS_GetRuntime(js))) return end_event(), fill_reserve();
    if (!failures) fill_reserve();
    if (!jobs_left_in_pass) jobs_left_in_pass = count_jobs(js), passes++;
    jobs_left_in_pass--;
    if (passes > UNCOUNTED_PASSES && ++steps == MOST_STEPS) {
        if (failures) return;
        while (run_job()) continue;
        return;
    }
    uint32_t strikes = failures + steps / MOST_STEPS;
    if (strikes == 1) call("ranOut", 0, NULL), reject_next_job(js, get("exhausted"));
    if (strikes > 1) dropped = JS_DupValue(js, result_of_next_job(js)), cancel_next_job(js);
    run_job();
}

/* The turn that asks for the suspension is undone, so it is a failure that shows that the session has been resumed. */
static void suspend(bool is_resumed) {
    next_step = NOTHING;
    if (is_resumed) return call("resumed", 0, NULL);
    const char *reason = JS_ToCString(js, get("suspension"));
    statite_suspend(reason, strlen(reason));
}

int32_t statite_retry(int32_t failures) {
    if (next_step == RUN_JOBS && !failures) return run_jobs(), end_second_try(), next_step != NOTHING;
    free_reserve();
    if (failures < 0) call("retry", 0, NULL);
    if (failures < 0 || next_step == RUN_JOBS) next_step = RUN_ONE_JOB, steps = passes = jobs_left_in_pass = 0;
    else if (next_step == RUN_ONE_JOB) run_one_job(failures);
    else if (next_step == SUSPEND) suspend(failures);
    if (failures >= 0) end_second_try();
    return next_step != NOTHING;
}

/* This stands in for every collection that is due, since the next turn may have no time for one. But if most
 * blocks were garbage, the next collection is much quicker than any that the first try made. */
void statite_collect(void) {
    uint64_t turn_time = UINT64_MAX, began = statite_clock();
    statite_payload(&turn_time, sizeof turn_time);
    bool is_typical = collect(js);
    uint64_t fitting = turn_time / 2 / (statite_clock() - began + 1);
    lacks_time = is_typical && !fitting;
    collections_left = fitting ? fitting - 1 : 0;
    counts_collections = is_typical && !lacks_time && turn_time != UINT64_MAX;
    if (!lacks_time) collect_as_usual(js);
    if (counts_collections && !collections_left) put_off_collection(js, memory_limit);
    large_bytes = 0;
    collect_in_time(0);
    if (counts_collections) has_new_threshold(js);
}

void statite_joined(uint32_t client) { turn("joined", 1, (JSValue[]){JS_NewUint32(js, client)}); }

/* An app without the handler runs no JavaScript, so that a client's leaving cannot fail a turn of one that is out of memory. */
static void presence(const char *name, const char *is_wanted, uint32_t client, uint32_t detail) {
    if (JS_ToBool(js, get(is_wanted))) turn(name, 2, (JSValue[]){JS_NewUint32(js, client), JS_NewUint32(js, detail)});
}

void statite_left(uint32_t client, enum statite_departure why) { presence("left", "wantsLeft", client, why); }

void statite_returned(uint32_t client, uint32_t afresh) { presence("returned", "wantsReturned", client, afresh); }

void statite_input(uint32_t client, size_t len) {
    turn("input", 2, (JSValue[]){JS_NewUint32(js, client), payload(len)});
}

void statite_timer(uint64_t id) { turn("timer", 1, (JSValue[]){JS_NewInt64(js, id)}); }

/* If the retry failed to take the answer too, the host would drop it and nothing would tell what waits for it. */
static JSValue answer_if_it_fits(size_t len) {
    return next_step == RUN_ONE_JOB && !has_room(len + ANSWER_OVERHEAD_BYTES) ? JS_UNDEFINED : payload(len);
}

#ifdef GRANTS_workers
void statite_job_done(uint64_t job, uint32_t status, size_t len) {
    turn("jobDone", 3, (JSValue[]){JS_NewInt64(js, job), JS_NewUint32(js, status), answer_if_it_fits(len)});
}

void statite_worker_start(size_t len) {
    create_engine();
    turn("startWorker", 1, (JSValue[]){payload(len)});
}

void statite_job_run(uint32_t flags, size_t len) { turn("runJob", 2, (JSValue[]){JS_NewUint32(js, flags), payload(len)}); }
#endif

#ifdef GRANTS_services
void statite_call_done(uint64_t call, int32_t status, size_t len) {
    JSValue body = answer_if_it_fits(len);
    JSValue cut = JS_NewBool(js, statite_answer_is_cut());
    turn("callDone", 4, (JSValue[]){JS_NewInt64(js, call), JS_NewInt32(js, status), body, cut});
}
#endif

/* A close may take longer for any module that exports this, so the manifest must ask for it. */
#if defined(GRANTS_services) || defined(GRANTS_closing_time)
void statite_closing(uint64_t within) {
    if (JS_ToBool(js, get("wantsClosing"))) turn("closing", 1, (JSValue[]){JS_NewFloat64(js, within)});
}
#endif

void statite_answer(uint64_t effect, uint32_t status, size_t len) {
    JSValue body = answer_if_it_fits(len);
    JSValue cut = JS_NewBool(js, statite_answer_is_cut());
    turn("answer", 4, (JSValue[]){JS_NewInt64(js, effect), JS_NewUint32(js, status), body, cut});
}
