/* QuickJS, and two ways to get past a promise's job that cannot be run. Its public interface has neither. */
#include "quickjs.c"

static JSJobEntry *next_job(JSContext *js) { return list_entry(js->rt->job_list.next, JSJobEntry, link); }

/* Makes the next job's `await` throw `error`, or its `then` reject with it. Takes the reference. */
void reject_next_job(JSContext *js, JSValue error) {
    JSJobEntry *job = next_job(js);
    if (job->job_func != promise_reaction_job) return JS_FreeValue(js, error);
    enum { HANDLER = 2, IS_REJECTED, VALUE };
    JSClassID handler = JS_GetClassID(job->argv[HANDLER]);
    if (handler == JS_CLASS_ASYNC_FUNCTION_RESOLVE || handler == JS_CLASS_ASYNC_FUNCTION_REJECT) {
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
