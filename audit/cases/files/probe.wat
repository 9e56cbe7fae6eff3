;; An input's first byte says what to do. T traps, E makes an effect, and B broadcasts as many outputs, of such a size,
;; as its next two u32s say. Every input gets a receipt: the u64 count of inputs, and its own first 64 bytes.
;; Every answer to an effect is broadcast as "ANSWERED" and the effect's u64 number.
(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
 (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
 (import "statite_v1" "export_data" (func $export (param i32 i32) (result i32)))
 ;; with a service: (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (memory (export "memory") 8)
 (data (i32.const 16) "/x")
 (data (i32.const 512) "ANSWERED")
 (global $count (mut i64) (i64.const 0))

 (func $is (param $letter i32) (result i32) (i32.eq (i32.load8_u (i32.const 1032)) (local.get $letter)))

 (func (export "statite_input") (param $client i32) (param $length i32) (local $left i32)
  (i32.store8 (i32.const 1032) (i32.const 0))
  (drop (call $payload (i32.const 1032) (i32.const 65536)))
  (global.set $count (i64.add (global.get $count) (i64.const 1)))
  (i64.store (i32.const 1024) (global.get $count))
  (if (call $is (i32.const 84)) (then unreachable))
  (if (call $is (i32.const 66)) (then
   (local.set $left (i32.load (i32.const 1033)))
   (loop $next
    (drop (call $broadcast (i32.const 131072) (i32.load (i32.const 1037))))
    (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))))
  (if (call $is (i32.const 69)) (then
   ;; with a service: (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 1024) (i32.const 16)))
  ))
  (if (i32.gt_u (local.get $length) (i32.const 64)) (then (local.set $length (i32.const 64))))
  (drop (call $send (local.get $client) (i32.const 1024) (i32.add (i32.const 8) (local.get $length)))))

 (func (export "statite_answer") (param $effect i64) (param i32 i32)
  (i64.store (i32.const 520) (local.get $effect))
  (drop (call $broadcast (i32.const 512) (i32.const 16))))

 (func (export "statite_export")
  (i64.store (i32.const 0) (global.get $count))
  (drop (call $export (i32.const 0) (i32.const 8))))

 (func (export "statite_import") (param i32)
  (drop (call $payload (i32.const 0) (i32.const 8)))
  (global.set $count (i64.load (i32.const 0)))))
