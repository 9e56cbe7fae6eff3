;; An input that starts with N is kept as the next note. R and a u32 read one back. Any other input is ignored.
;; Each is answered once, with the u32 count of notes and any note that was read.
(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
 (memory (export "memory") PAGES)
 (global $count (mut i32) (i32.const 0))

 (func $place (param $note i32) (result i32)
  (i32.add (i32.const 131072) (i32.mul (i32.and (local.get $note) (i32.const 8191)) (i32.const 64))))

 ;; All but the first MiB is noise, so that a base cannot be compressed.
 (func (export "statite_start") (param i32) (local $at i32) (local $noise i64)
  (local.set $at (i32.const 1048576))
  (local.set $noise (i64.const 88172645463325252))
  (loop $next
   (local.set $noise (i64.xor (local.get $noise) (i64.shl (local.get $noise) (i64.const 13))))
   (local.set $noise (i64.xor (local.get $noise) (i64.shr_u (local.get $noise) (i64.const 7))))
   (local.set $noise (i64.xor (local.get $noise) (i64.shl (local.get $noise) (i64.const 17))))
   (i64.store (local.get $at) (local.get $noise))
   (local.set $at (i32.add (local.get $at) (i32.const 8)))
   (br_if $next (i32.lt_u (local.get $at) (i32.mul (memory.size) (i32.const 65536))))))

 (func (export "statite_input") (param $client i32) (param i32) (local $length i32)
  (memory.fill (i32.const 1024) (i32.const 0) (i32.const 64))
  (drop (call $payload (i32.const 1024) (i32.const 65536)))
  (local.set $length (i32.const 4))
  (if (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 78)) (then
   (global.set $count (i32.add (global.get $count) (i32.const 1)))
   (memory.copy (call $place (global.get $count)) (i32.const 1025) (i32.const 63))))
  (if (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 82)) (then
   (memory.copy (i32.const 516) (call $place (i32.load (i32.const 1025))) (i32.const 63))
   (local.set $length (i32.const 67))))
  (i32.store (i32.const 512) (global.get $count))
  (drop (call $send (local.get $client) (i32.const 512) (local.get $length)))))
