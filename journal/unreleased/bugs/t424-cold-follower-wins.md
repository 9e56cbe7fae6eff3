*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **T424: a source with the only hot copy lost its session over a gap of 200 ms,** and clients were refused for 4.8 s.

## Cause
[Its timeout](../../fitting-timeouts.md) was short whether or not another voter could serve.

## Fix
It asks for 400 ms unless some voter's copy is less far behind than that.

## Tests
`a_source_with_the_only_hot_copy_rides_out_a_short_outage`.
