# JavaScript

A JavaScript app is QuickJS compiled as an ordinary reactor, with the app's scripts among the bundle's assets. The engine is
built in the author's project, with only the host calls that the manifest grants.

## The problem

QuickJS needed only glue to run, since its heap, closures and promises are all in linear memory. What had to be decided was
where the script goes and who builds the engine. A module is rejected if it imports a call that it is not granted, so one engine
with every call would need every grant, including an outside service.

## Options

- *Ship one prebuilt engine in `statite`.* Authors would need no compiler. But it is a 1.07 MB binary in the repository, and it would need either every
  grant or a second way of refusing host calls. Not built.
- *Compile the script into the module.* Every edit would need the C toolchain, and `import` would need a bundler. Not built.
- *Run the `qjs` shell as [a command](commands.md).* It could not tell clients apart, and SQLite's interpreter is twice as slow that way. Not built.
- *Build the engine in the project, and load scripts from the assets.* Chosen. The first build takes 16 s of processor time, and later ones
  are skipped unless the grants or the SDK have changed.

Timers and effects are `setTimeout` and promises, so an `await` can begin on one host and end on another. The test moves an app to another
engine after every turn, and compares its whole state with that of a copy which only replays.

## Wrong guesses

- I had made `random` optional. QuickJS seeds its hash tables from it, and does not start without.
- I expected QuickJS's own check to end a deep recursion, with an exception that the app could catch. [The counted stack](stack-limit.md) runs out first, between
  150 and 200 calls deep, because each call counts the whole of the interpreter's main function. That is the same on every host, so it is safe, but it is shallow.
