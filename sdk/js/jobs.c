/* QuickJS, and what its public interface lacks: ways to get past a promise's job that cannot be run, and to find the
 * promises that were waiting for it. */
#include "quickjs.c"

/* The arguments of a promise's job. */
enum { RESOLVE, REJECT, HANDLER, IS_REJECTED, VALUE };

static JSJobEntry *next_job(JSContext *js) { return list_entry(js->rt->job_list.next, JSJobEntry, link); }

/* The call of an async function that `handler` continues, if it does. */
static JSAsyncFunctionData *awaiting(JSValueConst handler) {
    JSClassID class = JS_GetClassID(handler);
    bool is_await = class == JS_CLASS_ASYNC_FUNCTION_RESOLVE || class == JS_CLASS_ASYNC_FUNCTION_REJECT;
    return is_await ? JS_VALUE_GET_OBJ(handler)->u.async_function_data : NULL;
}

/* Makes the next job's `await` throw `error`, or its `then` reject with it. Takes the reference. */
void reject_next_job(JSContext *js, JSValue error) {
    JSJobEntry *job = next_job(js);
    if (job->job_func != promise_reaction_job) return JS_FreeValue(js, error);
    if (awaiting(job->argv[HANDLER])) {
        /* The two differ only in their class, and each serves one `await`. */
        JS_VALUE_GET_OBJ(job->argv[HANDLER])->class_id = JS_CLASS_ASYNC_FUNCTION_REJECT;
    } else {
        set_value(js, &job->argv[HANDLER], JS_UNDEFINED);
    }
    job->argv[IS_REJECTED] = JS_TRUE;
    set_value(js, &job->argv[VALUE], error);
}

static JSValue do_nothing(JSContext *js, int argc, JSValueConst *argv) { return JS_UNDEFINED; }

void cancel_next_job(JSContext *js) { next_job(js)->job_func = do_nothing; }

uint32_t count_jobs(JSContext *js) {
    uint32_t count = 0;
    struct list_head *link;
    list_for_each(link, &js->rt->job_list) count++;
    return count;
}

static void push(JSContext *js, JSValueConst array, JSValueConst value) {
    JS_SetPropertyUint32(js, array, JS_VALUE_GET_OBJ(array)->u.array.count, js_dup(value));
}

/* NULL unless `value` is a promise's `resolve` or `reject`, and neither has been called. */
static JSPromiseFunctionData *unused_resolver(JSValueConst value) {
    JSClassID class = JS_GetClassID(value);
    if (class != JS_CLASS_PROMISE_RESOLVE_FUNCTION && class != JS_CLASS_PROMISE_REJECT_FUNCTION) return NULL;
    JSPromiseFunctionData *resolver = JS_VALUE_GET_OBJ(value)->u.promise_function_data;
    return resolver && !resolver->presolved->already_resolved ? resolver : NULL;
}

static void push_callback(JSContext *js, JSValueConst callbacks, JSValueConst handler) {
    JSAsyncFunctionData *call = awaiting(handler);
    push(js, callbacks, call && call->is_active ? call->func_state.frame.cur_func : handler);
}

/* The promise that the job settles, or leads towards settling. NULL if there is none. */
static JSPromiseData *result_of(JSJobEntry *job) {
    if (job->job_func != promise_reaction_job) return NULL;
    JSAsyncFunctionData *call = awaiting(job->argv[HANDLER]);
    JSPromiseFunctionData *resolver = unused_resolver(call ? call->resolving_funcs[RESOLVE] : job->argv[RESOLVE]);
    return resolver ? JS_GetOpaque(resolver->promise, JS_CLASS_PROMISE) : NULL;
}

/* A pending promise has no result yet, so that field has room for the turn in which it was made. */
void date_promise(JSContext *js, JSPromiseHookType type, JSValueConst promise, JSValueConst parent, void *turn) {
    if (type != JS_PROMISE_HOOK_INIT) return;
    ((JSPromiseData *)JS_GetOpaque(promise, JS_CLASS_PROMISE))->promise_result = js_int32(*(uint32_t *)turn);
}

/* Whether the next job goes on with something that an earlier turn began. */
bool is_next_job_older(JSContext *js, uint32_t turn) {
    JSPromiseData *result = result_of(next_job(js));
    return result && (uint32_t)JS_VALUE_GET_INT(result->promise_result) != turn;
}

static bool may_lead_to(JSValueConst function, JSValueConst handler, JSValueConst resolve, int *steps);

/* Whether a call of `function` may wait for the promise that `resolve` settles. */
static bool may_await(JSValueConst function, JSValueConst resolve, int *steps) {
    JSPromiseFunctionData *resolver = unused_resolver(resolve);
    if (!resolver) return false;
    JSPromiseData *promise = JS_GetOpaque(resolver->promise, JS_CLASS_PROMISE);
    struct list_head *link;
    list_for_each(link, &promise->promise_reactions[RESOLVE]) {
        JSPromiseReactionData *next = list_entry(link, JSPromiseReactionData, link);
        if (may_lead_to(function, next->handler, next->resolving_funcs[RESOLVE], steps)) return true;
    }
    return false;
}

/* Whether a call of `function` waits for the reaction with this `handler` and `resolve`. It may, if that leads through
 * more than `steps` promises, or through one of the engine's functions other than those of `Promise.all` and `finally`. */
static bool may_lead_to(JSValueConst function, JSValueConst handler, JSValueConst resolve, int *steps) {
    enum { RESOLVE_OF_ALL = 3 };
    JSAsyncFunctionData *call = awaiting(handler);
    if (call && call->is_active && JS_VALUE_GET_OBJ(call->func_state.frame.cur_func) == JS_VALUE_GET_OBJ(function)) return true;
    if (--*steps < 0) return true;
    JSCFunctionDataRecord *builtin = JS_GetOpaque(handler, JS_CLASS_C_FUNCTION_DATA);
    if (builtin && builtin->func == js_promise_all_resolve_element) {
        handler = builtin->data[RESOLVE_OF_ALL];
    } else if (builtin && builtin->func != js_promise_then_finally_func) {
        return true;
    }
    return may_await(function, handler, steps) || may_await(function, call ? call->resolving_funcs[RESOLVE] : resolve, steps);
}

/* The next job must be a promise's. */
bool may_next_job_lead_to(JSContext *js, JSValueConst function) {
    int steps = 256;
    return may_lead_to(function, next_job(js)->argv[HANDLER], next_job(js)->argv[RESOLVE], &steps);
}

/* Adds the next job's function to `callbacks`, and those that will be skipped if it fails. */
void note_next_job(JSContext *js, JSValueConst callbacks) {
    JSJobEntry *job = next_job(js);
    if (job->job_func != promise_reaction_job) return;
    push_callback(js, callbacks, job->argv[HANDLER]);
    JSPromiseData *promise = result_of(job);
    if (!promise) return;
    struct list_head *link;
    list_for_each(link, &promise->promise_reactions[RESOLVE]) {
        push_callback(js, callbacks, list_entry(link, JSPromiseReactionData, link)->handler);
    }
}

/* As the collector does, a search moves what it has reached to a list of its own, and so needs no memory. */
static struct list_head reached;

static void reach(JSRuntime *rt, JSGCObjectHeader *header) {
    JSGCObjectTypeEnum type = JS_GC_TYPE(header);
    /* Only the variable itself is within reach, and not the rest of a waiting function that it belongs to. */
    if (type == JS_GC_OBJ_TYPE_VAR_REF) return JS_MarkValue(rt, *((JSVarRef *)header)->pvalue, reach);
    if (JS_GC_MARK(header) || (type != JS_GC_OBJ_TYPE_JS_OBJECT && type != JS_GC_OBJ_TYPE_SHAPE)) return;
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

static JSValueConst as_object(struct list_head *link) {
    JSGCObjectHeader *header = list_entry(link, JSGCObjectHeader, link);
    return JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT ? JS_MKPTR(JS_TAG_OBJECT, header) : JS_UNDEFINED;
}

static void reject_each(JSContext *js, JSValue promises, JSValueConst error) {
    JSObject *array = JS_VALUE_GET_OBJ(promises);
    for (uint32_t i = 0; i < array->u.array.count; i++) {
        fulfill_or_reject_promise(js, array->u.array.u.values[i], error, true);
    }
    JS_FreeValue(js, promises);
}

/* Rejects each promise that `callbacks` could have resolved, other than by way of the objects in the array `private`. */
void reject_within_reach(JSContext *js, JSValueConst callbacks, JSValueConst private, JSValueConst error) {
    JSValue promises = JS_NewArray(js);
    JSObject *ends = JS_VALUE_GET_OBJ(private);
    init_list_head(&reached);
    for (uint32_t i = 0; i < ends->u.array.count; i++) JS_MarkValue(js->rt, ends->u.array.u.values[i], reach);
    struct list_head *link = reached.prev;
    JS_MarkValue(js->rt, callbacks, reach);
    JS_MarkValue(js->rt, js->global_obj, reach);
    while ((link = link->next) != &reached) {
        JSPromiseFunctionData *resolver = unused_resolver(as_object(link));
        if (resolver) {
            resolver->presolved->already_resolved = true;
            push(js, promises, resolver->promise);
        }
        /* What these two hold is the engine's, and no code can call it. */
        JSClassID class = JS_GetClassID(as_object(link));
        if (class != JS_CLASS_PROMISE && class != JS_CLASS_ASYNC_GENERATOR) {
            mark_children(js->rt, list_entry(link, JSGCObjectHeader, link), reach);
        }
    }
    end_search(js->rt);
    reject_each(js, promises, error);
}

/* Rejects each promise that is pending, although its `resolve` and `reject` are gone. No job may be pending. */
void reject_orphans(JSContext *js, JSValueConst error) {
    JSValue promises = JS_NewArray(js);
    struct list_head *link;
    list_for_each(link, &js->rt->gc_obj_list) {
        JSPromiseFunctionData *resolver = unused_resolver(as_object(link));
        if (resolver) JS_GC_MARK(JS_VALUE_GET_OBJ(resolver->promise)) = 1;
    }
    list_for_each(link, &js->rt->gc_obj_list) {
        JSPromiseData *promise = JS_GetOpaque(as_object(link), JS_CLASS_PROMISE);
        if (!promise) continue;
        JSObject *object = JS_VALUE_GET_OBJ(as_object(link));
        if (!JS_GC_MARK(object) && promise->promise_state == JS_PROMISE_PENDING) push(js, promises, as_object(link));
        JS_GC_MARK(object) = 0;
    }
    reject_each(js, promises, error);
}
