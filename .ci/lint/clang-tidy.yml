Checks:
  - bugprone-*
  - clang-analyzer-*
  - clang-diagnostic-*
  # Host calls and the C library fix the order of parameters.
  - -bugprone-easily-swappable-parameters
  # It wants `memcpy_s` and the like, which neither glibc nor wasi-libc has.
  - -clang-analyzer-security.insecureAPI.DeprecatedOrUnsafeBufferHandling
WarningsAsErrors: "*"
HeaderFilterRegex: ""
CheckOptions:
  bugprone-reserved-identifier.AllowedIdentifiers: _GNU_SOURCE
