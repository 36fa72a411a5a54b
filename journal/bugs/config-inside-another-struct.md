# A Config inside another struct is printed and marshalled wrongly

Found by earlier reviews and checks.

## Symptom

A `client.Config` in an unexported field prints its secret. A struct that embeds one loses its own fields in JSON.

## Cause

`fmt` calls no method of a value in an unexported field. An embedded `Config` promotes its `MarshalJSON` to the outer
struct.

## Options

Each option breaks working programs. The last two were built too:

| option | effect |
|---|---|
| `Secret` behind a pointer, which `fmt` does not follow | fixes both, but no `Config{Secret: ...}` compiles |
| `Secret` as a string type with its own methods | fixes JSON, but assigning a `string` variable no longer compiles |
| the tag `json:"-"` | configuration files lose their secret when they are read |

While `Secret` is an exported `string`, no fix exists. `fmt` reads it by reflection. Only a method of `Config` hides it from all
encoders, and Go promotes that method, which cannot see the outer struct.

## Fix

The bugs first stayed open for that reason. A compile error with a one-line remedy costs less than a secret in a log, so `Secret` is now a type with
a pointer to the text, and `Config` has no methods for printing or marshalling. The pointer is to a string, because `fmt` follows one to a struct
when it reports a wrong verb. `UnmarshalText` keeps configuration files working. A dumper that follows pointers by reflection still sees the text.

## Test

Both tests of `client/config_embedding_test.go` were expected failures before the fix.
