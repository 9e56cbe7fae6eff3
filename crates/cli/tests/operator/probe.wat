;; Counts its inputs, and answers each with the count. An input's first byte says what else to do:
;;   E  make an effect whose body is the count
;;   F  fill 4 MiB with bytes that do not compress
;;   T  add 1,000 to the count, draw four random bytes, and trap
;;   A  set a timer that is due at once, and traps as T does
;; `?` is not counted. It is answered with the count, the last effect that was answered, and a sum of the 4 MiB.
(module
  (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
  (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
  (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
  (import "statite_v1" "random" (func $random (param i32 i32)))
  (import "statite_v1" "timer_set" (func $timer_set (param i64 i64) (result i32)))
  (memory (export "memory") 65)
  (data (i32.const 32) "/count")

  (func $add (param $amount i64)
    (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (local.get $amount))))

  (func $sweep (param $fill i32) (local $at i32) (local $value i64)
    (i64.store (i32.const 16) (i64.const 0))
    (local.set $at (i32.const 65536))
    (loop $next
      (local.set $value
        (i64.add (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 1442695040888963407)))
      (if (local.get $fill) (then (i64.store (local.get $at) (local.get $value))))
      (i64.store (i32.const 16) (i64.add (i64.load (i32.const 16)) (i64.load (local.get $at))))
      (br_if $next
        (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const 4259840)))))

  (func $fail
    (call $add (i64.const 1000))
    (call $random (i32.const 128) (i32.const 4))
    unreachable)

  (func (export "statite_timer") (param i64) (call $fail))

  (func (export "statite_answer") (param $effect i64) (param i32 i32)
    (i64.store (i32.const 8) (local.get $effect)))

  (func (export "statite_input") (param $client i32) (param i32) (local $command i32)
    (drop (call $payload (i32.const 64) (i32.const 64)))
    (local.set $command (i32.load8_u (i32.const 64)))
    (if (i32.eq (local.get $command) (i32.const 63))
      (then (call $sweep (i32.const 0)))
      (else (call $add (i64.const 1))))
    (if (i32.eq (local.get $command) (i32.const 69))
      (then (drop (call $effect (i32.const 32) (i32.const 6) (i32.const 0) (i32.const 8)))))
    (if (i32.eq (local.get $command) (i32.const 70)) (then (call $sweep (i32.const 1))))
    (if (i32.eq (local.get $command) (i32.const 84)) (then (call $fail)))
    (if (i32.eq (local.get $command) (i32.const 65)) (then (drop (call $timer_set (i64.const 7) (i64.const 0)))))
    (drop (call $send (local.get $client) (i32.const 0) (i32.const 24)))))
