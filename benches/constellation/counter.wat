;; Answers each input with the u32 count of inputs so far, and its own u32 version. An upgrade keeps the count.
(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))
 (import "statite_v1" "export_data" (func $export_data (param i32 i32) (result i32)))
 (memory (export "memory") 1)
 (data (i32.const 4) "\VERSION")

 (func (export "statite_input") (param $client i32) (param i32)
  (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 8))))

 (func (export "statite_export") (drop (call $export_data (i32.const 0) (i32.const 4))))
 (func (export "statite_import") (param i32) (drop (call $payload (i32.const 0) (i32.const 4)))))
