/* QuickJS, and what its public interface lacks: ways to get past a promise's job that cannot be run, to tell whether
 * a handler is waiting for a job, and to convert ASCII quickly. */
#include "quickjs.c"

/* The arguments of a promise's job. */
enum { RESOLVE, REJECT, HANDLER, IS_REJECTED, VALUE };

static JSJobEntry *next_job(JSContext *js) { return list_entry(js->rt->job_list.next, JSJobEntry, link); }

uint32_t count_jobs(JSContext *js) {
    uint32_t count = 0;
    struct list_head *each;
    list_for_each(each, &js->rt->job_list) count++;
    return count;
}

/* The call of an async function that `handler` continues, if it does. */
static JSAsyncFunctionData *awaiting(JSValueConst handler) {
    JSClassID class = JS_GetClassID(handler);
    bool is_await = class == JS_CLASS_ASYNC_FUNCTION_RESOLVE || class == JS_CLASS_ASYNC_FUNCTION_REJECT;
    return is_await ? JS_VALUE_GET_OBJ(handler)->u.async_function_data : NULL;
}

static JSValue do_nothing(JSContext *js, int argc, JSValueConst *argv) { return JS_UNDEFINED; }

void cancel_next_job(JSContext *js) { next_job(js)->job_func = do_nothing; }

/* Makes the next job's `await` throw `error`, or its `then` reject with it. Takes the reference. */
void reject_next_job(JSContext *js, JSValue error) {
    JSJobEntry *job = next_job(js);
    if (job->job_func == js_promise_resolve_thenable_job) {
        /* The first argument is the promise that follows the thenable. */
        fulfill_or_reject_promise(js, job->argv[0], error, true);
        cancel_next_job(js);
    }
    if (job->job_func != promise_reaction_job) return JS_FreeValue(js, error);
    JSCFunctionDataRecord *builtin = JS_GetOpaque(job->argv[HANDLER], JS_CLASS_C_FUNCTION_DATA);
    if (builtin && builtin->func == js_async_generator_resolve_function) {
        /* This bit makes a generator's `await` throw. */
        builtin->magic |= 1;
    } else if (awaiting(job->argv[HANDLER])) {
        /* The two differ only in their class, and each serves one `await`. */
        JS_VALUE_GET_OBJ(job->argv[HANDLER])->class_id = JS_CLASS_ASYNC_FUNCTION_REJECT;
    } else {
        set_value(js, &job->argv[HANDLER], JS_UNDEFINED);
    }
    job->argv[IS_REJECTED] = JS_TRUE;
    set_value(js, &job->argv[VALUE], error);
}

/* QuickJS then makes no collection of its own until it is given a threshold. Returns whether most blocks are left. */
bool collect(JSContext *js) {
    size_t before = js->rt->malloc_state.malloc_count;
    JS_RunGC(js->rt);
    JS_SetGCThreshold(js->rt, SIZE_MAX);
    return js->rt->malloc_state.malloc_count > before / 2;
}

/* Has garbage collected by the time that the heap has grown by `bytes`, unless it would be sooner. */
void collect_within(JSContext *js, size_t bytes) {
    uint64_t threshold = (uint64_t)js->rt->malloc_state.malloc_size + bytes;
    if (threshold < JS_GetGCThreshold(js->rt)) JS_SetGCThreshold(js->rt, threshold);
}

/* The threshold that QuickJS sets after its own collections. */
void collect_as_usual(JSContext *js) { collect_within(js, js->rt->malloc_state.malloc_size / 2); }

/* Whether the threshold has been set since the last call, as every collection sets it. This takes a byte off, so that
 * it shows even if it is set to the same again. */
bool has_new_threshold(JSContext *js) {
    static size_t marked;
    if (JS_GetGCThreshold(js->rt) == marked) return false;
    JS_SetGCThreshold(js->rt, marked = JS_GetGCThreshold(js->rt) - 1);
    return true;
}

/* Lets garbage take a third of the room below `limit` before the next collection, unless that would come later anyway. */
void put_off_collection(JSContext *js, uint64_t limit) {
    uint64_t heap = js->rt->malloc_state.malloc_size, threshold = (2 * heap + limit) / 3;
    if (threshold > JS_GetGCThreshold(js->rt)) JS_SetGCThreshold(js->rt, threshold);
}

/* Whether the newest object is a buffer that has yet to get its bytes. QuickJS may collect as it makes any object, and
 * has changed nothing else since, so it can collect now too. That is not so at every allocation. */
bool is_making_buffer(JSContext *js) {
    JSGCObjectHeader *newest = list_entry(js->rt->gc_obj_list.prev, JSGCObjectHeader, link);
    if (js->rt->gc_phase != JS_GC_PHASE_NONE || JS_GC_TYPE(newest) != JS_GC_OBJ_TYPE_JS_OBJECT) return false;
    JSObject *object = (JSObject *)newest;
    return object->class_id == JS_CLASS_ARRAY_BUFFER && !object->u.array_buffer;
}

/* NULL unless `value` is a promise's `resolve` or `reject`, and neither has been called. */
static JSPromiseFunctionData *unused_resolver(JSValueConst value) {
    JSClassID class = JS_GetClassID(value);
    if (class != JS_CLASS_PROMISE_RESOLVE_FUNCTION && class != JS_CLASS_PROMISE_REJECT_FUNCTION) return NULL;
    JSPromiseFunctionData *resolver = JS_VALUE_GET_OBJ(value)->u.promise_function_data;
    return resolver && !resolver->presolved->already_resolved ? resolver : NULL;
}

/* The promise that a reaction settles, or leads towards settling. Undefined if there is none. */
static JSValueConst result_of(JSValueConst handler, JSValueConst resolve) {
    JSAsyncFunctionData *call = awaiting(handler);
    JSCFunctionDataRecord *builtin = JS_GetOpaque(handler, JS_CLASS_C_FUNCTION_DATA);
    if (builtin && builtin->func == js_async_generator_resolve_function) {
        JSAsyncGeneratorData *generator = JS_GetOpaque(builtin->data[0], JS_CLASS_ASYNC_GENERATOR);
        if (list_empty(&generator->queue)) return JS_UNDEFINED;
        return list_entry(generator->queue.next, JSAsyncGeneratorRequest, link)->promise;
    }
    JSPromiseFunctionData *resolver = unused_resolver(call ? call->resolving_funcs[RESOLVE] : resolve);
    return resolver ? resolver->promise : JS_UNDEFINED;
}

/* The same for the next job. */
JSValueConst result_of_next_job(JSContext *js) {
    JSJobEntry *job = next_job(js);
    return job->job_func == promise_reaction_job ? result_of(job->argv[HANDLER], job->argv[RESOLVE]) : JS_UNDEFINED;
}

/* Takes both references. */
void reject_promise(JSContext *js, JSValue promise, JSValue error) {
    fulfill_or_reject_promise(js, promise, error, true);
    JS_FreeValue(js, promise);
    JS_FreeValue(js, error);
}

/* A pending promise has no result yet, so that field has room for the turn in which it was made. */
void date_promise(JSContext *js, JSPromiseHookType type, JSValueConst promise, JSValueConst parent, void *turn) {
    if (type != JS_PROMISE_HOOK_INIT) return;
    ((JSPromiseData *)JS_GetOpaque(promise, JS_CLASS_PROMISE))->promise_result = js_int32(*(uint32_t *)turn);
}

/* The turn that began what the next job goes on with, or 0 if that is not known. */
uint32_t date_of_next_job(JSContext *js) {
    JSPromiseData *result = JS_GetOpaque(result_of_next_job(js), JS_CLASS_PROMISE);
    return result ? JS_VALUE_GET_INT(result->promise_result) : 0;
}

/* As the collector does, a search moves the promises that it has reached to a list of its own, and so needs no memory. */
static struct list_head reached;

static void reach(JSRuntime *rt, JSGCObjectHeader *header) {
    if (JS_GC_MARK(header)) return;
    JS_GC_MARK(header) = 1;
    list_del(&header->link);
    list_add_tail(&header->link, &reached);
}

static void end_search(JSRuntime *rt) {
    while (!list_empty(&reached)) {
        JSGCObjectHeader *header = list_entry(reached.next, JSGCObjectHeader, link);
        JS_GC_MARK(header) = 0;
        list_del(&header->link);
        list_add_tail(&header->link, &rt->gc_obj_list);
    }
}

static void reach_promise_of(JSRuntime *rt, JSValueConst resolve) {
    JSPromiseFunctionData *resolver = unused_resolver(resolve);
    if (resolver) JS_MarkValue(rt, resolver->promise, reach);
}

/* Whether a reaction continues a call of `function`. If not, it reaches the promises that wait for the reaction.
 * The engine's own handlers, as of `Promise.all`, hold theirs as data. */
static bool follow(JSRuntime *rt, JSValueConst function, JSValueConst handler, JSValueConst resolve) {
    JSAsyncFunctionData *call = awaiting(handler);
    if (call && call->is_active && JS_VALUE_GET_OBJ(call->func_state.frame.cur_func) == JS_VALUE_GET_OBJ(function)) {
        return true;
    }
    JS_MarkValue(rt, result_of(handler, resolve), reach);
    reach_promise_of(rt, handler);
    JSCFunctionDataRecord *builtin = JS_GetOpaque(handler, JS_CLASS_C_FUNCTION_DATA);
    for (int i = 0; builtin && i < builtin->data_len; i++) reach_promise_of(rt, builtin->data[i]);
    return false;
}

/* Whether a call of `function` waits for the next job, which must be a promise's. Each promise on the way takes one
 * from `budget`, and the search ends with it. */
bool is_next_job_awaited_by(JSContext *js, JSValueConst function, uint32_t *budget) {
    JSJobEntry *job = next_job(js);
    init_list_head(&reached);
    bool found = follow(js->rt, function, job->argv[HANDLER], job->argv[RESOLVE]);
    for (struct list_head *link = reached.next; link != &reached && !found && *budget; link = link->next, --*budget) {
        JSObject *promise = (JSObject *)list_entry(link, JSGCObjectHeader, link);
        struct list_head *each;
        list_for_each(each, &promise->u.promise_data->promise_reactions[RESOLVE]) {
            JSPromiseReactionData *next = list_entry(each, JSPromiseReactionData, link);
            if ((found = follow(js->rt, function, next->handler, next->resolving_funcs[RESOLVE]))) break;
        }
    }
    end_search(js->rt);
    return found;
}

/* QuickJS looks at one byte at a time, which takes longer than all the rest of a turn with a large input. */
static bool is_ascii(const uint8_t *text, size_t len) {
    uint64_t bits = 0, words[4];
    for (; len >= sizeof words; text += sizeof words, len -= sizeof words) {
        memcpy(words, text, sizeof words);
        bits |= words[0] | words[1] | words[2] | words[3];
    }
    while (len) bits |= text[--len];
    return !(bits & 0x8080808080808080);
}

/* Both of these return `undefined` for any other text. */

JSValue decode_ascii(JSContext *js, const uint8_t *text, size_t len) {
    if (!len || len > JS_STRING_LEN_MAX || !is_ascii(text, len)) return JS_UNDEFINED;
    return js_new_string8_len(js, (const char *)text, len);
}

JSValue encode_ascii(JSContext *js, JSValueConst value) {
    if (JS_VALUE_GET_TAG(value) != JS_TAG_STRING) return JS_UNDEFINED;
    JSString *string = JS_VALUE_GET_STRING(value);
    if (string->is_wide_char || !is_ascii(str8(string), string->len)) return JS_UNDEFINED;
    return JS_NewUint8ArrayCopy(js, str8(string), string->len);
}
