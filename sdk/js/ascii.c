/* Strings of ASCII, to and from bytes. QuickJS looks at one byte at a time, which takes longer than all the rest of a turn
 * with a large input. jobs.c includes this, since it needs QuickJS's private types. */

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
