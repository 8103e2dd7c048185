# Two concurrent ctest runs write the same lists of tests

Found by the developers (models), when `make sanitize-simulator` failed in CI with a parse error of a generated file.

- **Cause.** The first `ctest` in a build directory discovers the tests, and CI started two at once in the sanitizer's directory.
- **Fix.** The build of that directory ends with the discovery.
- **Test.** None beyond CI itself.
