Fixed. **O125: a JavaScript app whose top-level `await` had failed could not be upgraded.** Every input failed, and so did the only repair.

## How it showed
Found by reading, and then shown on real hosts. `main.js` awaited an effect and a timer, and threw. The upgrade to a mended version failed with "main.js has not finished loading".

## Cause
The host gives the start to the new version only if the first turn has failed. Here that had succeeded, so it asked for data, and there was no `exportData` to call.

## Fix
A version that has not loaded has handled no input. So it exports a mark, the session's arguments and the clients that have joined. The new version's runtime sees the mark, and starts afresh with those. Its 30 s for loading count from then.
If an app's own data begins with the mark, the mark is doubled, so that no client can have the data taken for none.

Giving `importData` no bytes was rejected. The arguments and the joinings would be lost, and the mended version could not have its top-level `await`, since an import must end in its turn.

## Cost
Both versions must have been built with the fix. A new version that was not, or is in another language, is given the mark and those values as its data. The new version makes its top-level effects again.

## Tests
`wasm_toolchain_an_app_that_has_not_loaded_is_upgraded_to_a_version_that_starts_afresh` and `wasm_toolchain_a_version_that_starts_afresh_has_its_own_time_to_load` failed without the fix.
The run on real hosts passed with it, with a restart of the source after the upgrade.

## Attacks
The first test upgrades again while the second version is still loading, and answers the old version's effect late. `wasm_toolchain_data_is_imported_even_if_it_looks_like_that_of_an_app_that_has_not_loaded` has data that begins with the mark.
