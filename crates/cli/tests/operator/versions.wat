;; Version $VERSION of an app that counts its inputs and chains their first eight bytes. It answers each with the count,
;; its version and the chain. An input that starts with E makes an effect, and one that starts with $POISON traps.
;; Each version keeps those two numbers at an address of its own, and wipes them as it exports.
(module
  (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
  (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
  (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
  (import "statite_v1" "random" (func $random (param i32 i32)))
  (import "statite_v1" "export_data" (func $export_data (param i32 i32) (result i32)))
  (memory (export "memory") $PAGES)
  (data (i32.const 32) "/count")
  (func $state (result i32) (i32.mul (i32.const $VERSION) (i32.const 1024)))

  (func (export "statite_export")
    (call $random (i32.const 128) (i32.const 4))
    (drop (call $export_data (call $state) (i32.const 16)))
    (memory.fill (call $state) (i32.const 0) (i32.const 16)))

  (func (export "statite_import") (param $len i32)
    (call $random (i32.const 132) (i32.const 4))
    (drop (call $payload (call $state) (local.get $len)))
    $IMPORT)

  (func (export "statite_input") (param $client i32) (param i32)
    (i64.store (i32.const 64) (i64.const 0))
    (drop (call $payload (i32.const 64) (i32.const 8)))
    (if (i32.eq (i32.load8_u (i32.const 64)) (i32.const $POISON)) (then unreachable))
    (i64.store (call $state) (i64.add (i64.load (call $state)) (i64.const 1)))
    (i64.store offset=8 (call $state)
      (i64.add (i64.mul (i64.load offset=8 (call $state)) (i64.const 31)) (i64.load (i32.const 64))))
    (if (i32.eq (i32.load8_u (i32.const 64)) (i32.const 69))
      (then (drop (call $effect (i32.const 32) (i32.const 6) (call $state) (i32.const 8)))))
    (i64.store (i32.const 0) (i64.load (call $state)))
    (i64.store (i32.const 8) (i64.const $VERSION))
    (i64.store (i32.const 16) (i64.load offset=8 (call $state)))
    (drop (call $send (local.get $client) (i32.const 0) (i32.const 24)))))
