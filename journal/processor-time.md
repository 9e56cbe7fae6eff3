# Slow hosts, and too few processors

A source learns how fast a host is from a short trial, before it sends a base. A host that has too little processor time declines new sessions, then pauses followers,
and refuses clients only once it has measured that its sources fall behind.
