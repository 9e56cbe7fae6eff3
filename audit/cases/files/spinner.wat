;; Each input starts with a u64, and is answered after that many steps of arithmetic. An empty one traps.
(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
 (memory (export "memory") PAGES)
 (func (export "statite_input") (param $client i32) (param $length i32) (local $left i64) (local $value i64)
  (if (i32.eqz (local.get $length)) (then unreachable))
  (drop (call $payload (i32.const 0) (i32.const 8)))
  (local.set $left (i64.load (i32.const 0)))
  (local.set $value (i64.load (i32.const 8)))
  (loop $step
   (local.set $value (i64.rotl (local.get $value) (i64.const 7)))
   (local.set $value (i64.add (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 1)))
   (local.set $left (i64.sub (local.get $left) (i64.const 1)))
   (br_if $step (i64.ne (local.get $left) (i64.const 0))))
  (i64.store (i32.const 8) (local.get $value))
  (drop (call $send (local.get $client) (i32.const 8) (i32.const 8)))))
