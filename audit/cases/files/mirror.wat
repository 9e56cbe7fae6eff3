;; An input's first byte says what to do. T traps. R repeats the input, and V does so as a transient output on track 1.
;; B sends as many outputs of 60,000 bytes as its second byte says. Any other input is answered with its first 64 bytes.
(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
 (import "statite_v1" "send_transient" (func $transient (param i32 i32 i32 i32 i32) (result i32)))
 (memory (export "memory") 2)

 (func $is (param $letter i32) (result i32) (i32.eq (i32.load8_u (i32.const 0)) (local.get $letter)))

 (func (export "statite_input") (param $client i32) (param $length i32) (local $left i32)
  (i32.store8 (i32.const 0) (i32.const 0))
  (drop (call $payload (i32.const 0) (i32.const 65536)))
  (if (call $is (i32.const 84)) (then unreachable))
  (if (call $is (i32.const 86)) (then
   (drop (call $transient (local.get $client) (i32.const 1) (i32.const 0) (i32.const 0) (local.get $length)))
   return))
  (if (call $is (i32.const 66)) (then
   (local.set $left (i32.load8_u (i32.const 1)))
   (loop $next
    (drop (call $send (local.get $client) (i32.const 65536) (i32.const 60000)))
    (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
   return))
  (if (i32.and (i32.gt_u (local.get $length) (i32.const 64)) (i32.eqz (call $is (i32.const 82))))
   (then (local.set $length (i32.const 64))))
  (drop (call $send (local.get $client) (i32.const 0) (local.get $length)))))
