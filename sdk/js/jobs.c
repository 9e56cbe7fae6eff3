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

static JSValue do_nothing(JSContext *js, int argc, JSValueConst *argv) { return JS_UNDEFINED; }

void cancel_next_job(JSContext *js) { next_job(js)->job_func = do_nothing; }

uint32_t count_jobs(JSContext *js) {
    uint32_t count = 0;
    struct list_head *link;
    list_for_each(link, &js->rt->job_list) count++;
    return count;
}

/* Has garbage collected by the time that the heap has grown by `bytes`, unless it would be sooner. */
void collect_within(JSContext *js, size_t bytes) {
    uint64_t threshold = (uint64_t)js->rt->malloc_state.malloc_size + bytes;
    if (threshold < JS_GetGCThreshold(js->rt)) JS_SetGCThreshold(js->rt, threshold);
}

/* Whether the newest object is a buffer that has yet to get its bytes. QuickJS may collect as it makes any object, and
 * has changed nothing else since, so it can collect now too. That is not so at every allocation. */
bool is_making_buffer(JSContext *js) {
    JSGCObjectHeader *newest = list_entry(js->rt->gc_obj_list.prev, JSGCObjectHeader, link);
    if (js->rt->gc_phase != JS_GC_PHASE_NONE || JS_GC_TYPE(newest) != JS_GC_OBJ_TYPE_JS_OBJECT) return false;
    JSObject *object = (JSObject *)newest;
    return object->class_id == JS_CLASS_ARRAY_BUFFER && !object->u.array_buffer;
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

/* NULL if the next job has none. */
static JSPromiseData *next_result(JSContext *js) {
    JSJobEntry *job = next_job(js);
    if (job->job_func != promise_reaction_job) return NULL;
    return JS_GetOpaque(result_of(job->argv[HANDLER], job->argv[RESOLVE]), JS_CLASS_PROMISE);
}

/* A pending promise has no result yet, so that field has room for the turn in which it was made. */
void date_promise(JSContext *js, JSPromiseHookType type, JSValueConst promise, JSValueConst parent, void *turn) {
    if (type != JS_PROMISE_HOOK_INIT) return;
    ((JSPromiseData *)JS_GetOpaque(promise, JS_CLASS_PROMISE))->promise_result = js_int32(*(uint32_t *)turn);
}

/* The turn that began what the next job goes on with, or 0 if that is not known. */
uint32_t date_of_next_job(JSContext *js) {
    JSPromiseData *result = next_result(js);
    return result ? JS_VALUE_GET_INT(result->promise_result) : 0;
}

/* Adds the next job's function to `callbacks`, and those that will be skipped if it fails. */
void note_next_job(JSContext *js, JSValueConst callbacks) {
    JSJobEntry *job = next_job(js);
    if (job->job_func != promise_reaction_job) return;
    push_callback(js, callbacks, job->argv[HANDLER]);
    JSPromiseData *promise = next_result(js);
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

static void reach_promise_of(JSRuntime *rt, JSValueConst resolve) {
    JSPromiseFunctionData *resolver = unused_resolver(resolve);
    if (resolver) JS_MarkValue(rt, resolver->promise, reach);
}

/* Returns the first argument of the call of `function` that a reaction continues. If there is none, it reaches the
 * promises that wait for the reaction. The engine's own handlers, as of `Promise.all`, hold theirs as data. */
static JSValueConst follow(JSRuntime *rt, JSValueConst function, JSValueConst handler, JSValueConst resolve) {
    JSAsyncFunctionData *call = awaiting(handler);
    if (call && call->is_active && JS_VALUE_GET_OBJ(call->func_state.frame.cur_func) == JS_VALUE_GET_OBJ(function)) {
        return call->func_state.frame.arg_buf[0];
    }
    JS_MarkValue(rt, result_of(handler, resolve), reach);
    reach_promise_of(rt, handler);
    JSCFunctionDataRecord *builtin = JS_GetOpaque(handler, JS_CLASS_C_FUNCTION_DATA);
    for (int i = 0; builtin && i < builtin->data_len; i++) reach_promise_of(rt, builtin->data[i]);
    return JS_UNDEFINED;
}

/* Moves what a search has found to the array `all`, if there is one, so that the search goes on. */
static JSValueConst collect(JSContext *js, JSValueConst all, JSValueConst found) {
    if (JS_IsUndefined(all) || JS_IsUndefined(found)) return found;
    return push(js, all, found), JS_UNDEFINED;
}

/* The first argument of the nearest call of `function` that waits for a reaction. Undefined if none does.
 * If there is a `budget`, each promise on the way takes one from it, and the search ends with it. */
static JSValueConst find_call(JSContext *js, JSValueConst function, JSValueConst handler, JSValueConst resolve,
                              JSValueConst all, uint32_t *budget) {
    JSRuntime *rt = js->rt;
    init_list_head(&reached);
    JSValueConst found = collect(js, all, follow(rt, function, handler, resolve));
    for (struct list_head *link = reached.next; link != &reached && JS_IsUndefined(found); link = link->next) {
        if (budget && !*budget) break;
        if (budget) --*budget;
        JSPromiseData *promise = JS_GetOpaque(as_object(link), JS_CLASS_PROMISE);
        struct list_head *each;
        list_for_each(each, &promise->promise_reactions[RESOLVE]) {
            JSPromiseReactionData *next = list_entry(each, JSPromiseReactionData, link);
            found = collect(js, all, follow(rt, function, next->handler, next->resolving_funcs[RESOLVE]));
            if (!JS_IsUndefined(found)) break;
        }
    }
    end_search(rt);
    return found;
}

/* The same for the next job, which must be a promise's. */
JSValue find_waiting_call(JSContext *js, JSValueConst function, uint32_t *budget) {
    JSJobEntry *job = next_job(js);
    return js_dup(find_call(js, function, job->argv[HANDLER], job->argv[RESOLVE], JS_UNDEFINED, budget));
}

/* An array of the same for every call that waits. */
JSValue find_waiting_calls(JSContext *js, JSValueConst function) {
    JSValue all = JS_NewArray(js);
    find_call(js, function, next_job(js)->argv[HANDLER], next_job(js)->argv[RESOLVE], all, NULL);
    return all;
}

/* Whether nothing but calls of `function` waits for `promise`. */
static bool is_awaited_only_by(JSContext *js, JSValueConst function, JSValueConst promise) {
    struct list_head *link;
    list_for_each(link, &((JSPromiseData *)JS_GetOpaque(promise, JS_CLASS_PROMISE))->promise_reactions[RESOLVE]) {
        JSPromiseReactionData *next = list_entry(link, JSPromiseReactionData, link);
        JSValueConst found = find_call(js, function, next->handler, next->resolving_funcs[RESOLVE], JS_UNDEFINED, NULL);
        if (JS_IsUndefined(found)) return false;
    }
    return true;
}

/* Rejects each promise that `callbacks` could have resolved, other than by way of the objects in the array `private`.
 * Other code may yet resolve it. So it is spared if anything but calls of `function` waits for it, such as a loop. */
void reject_within_reach(JSContext *js, JSValueConst callbacks, JSValueConst private, JSValueConst function,
                         JSValueConst error) {
    JSValue resolvers = JS_NewArray(js);
    JSObject *ends = JS_VALUE_GET_OBJ(private);
    init_list_head(&reached);
    for (uint32_t i = 0; i < ends->u.array.count; i++) JS_MarkValue(js->rt, ends->u.array.u.values[i], reach);
    struct list_head *link = reached.prev;
    JS_MarkValue(js->rt, callbacks, reach);
    JS_MarkValue(js->rt, js->global_obj, reach);
    while ((link = link->next) != &reached) {
        if (unused_resolver(as_object(link))) push(js, resolvers, as_object(link));
        /* What these two hold is the engine's, and no code can call it. */
        JSClassID class = JS_GetClassID(as_object(link));
        if (class != JS_CLASS_PROMISE && class != JS_CLASS_ASYNC_GENERATOR) {
            mark_children(js->rt, list_entry(link, JSGCObjectHeader, link), reach);
        }
    }
    end_search(js->rt);
    JSObject *array = JS_VALUE_GET_OBJ(resolvers);
    for (uint32_t i = 0; i < array->u.array.count; i++) {
        JSPromiseFunctionData *resolver = unused_resolver(array->u.array.u.values[i]);
        if (!resolver || !is_awaited_only_by(js, function, resolver->promise)) continue;
        resolver->presolved->already_resolved = true;
        fulfill_or_reject_promise(js, resolver->promise, error, true);
    }
    JS_FreeValue(js, resolvers);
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
    JSObject *array = JS_VALUE_GET_OBJ(promises);
    for (uint32_t i = 0; i < array->u.array.count; i++) {
        fulfill_or_reject_promise(js, array->u.array.u.values[i], error, true);
    }
    JS_FreeValue(js, promises);
}
