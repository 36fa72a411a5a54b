# A Config inside another struct is printed and marshalled wrongly

Found by earlier reviews and checks. Both bugs are open.

## Symptom

A `client.Config` in an unexported field prints its secret. A struct that embeds one loses its own fields in JSON.

## Cause

`fmt` calls no method of a value in an unexported field. An embedded `Config` promotes its `MarshalJSON` to the outer
struct.

## Why they are open

Each option breaks working programs. The last two were built, and had these effects:

| option | effect |
|---|---|
| `Secret` behind a pointer, which `fmt` does not follow | fixes both, but no `Config{Secret: ...}` compiles |
| `Secret` as a string type with its own methods | fixes JSON, but assigning a `string` variable no longer compiles |
| the tag `json:"-"` | configuration files lose their secret when they are read |

While `Secret` is an exported `string`, no fix exists. `fmt` reads it by reflection. Only a method of `Config` hides it from all
encoders, and Go promotes that method, which cannot see the outer struct.

## Test

`client/config_embedding_test.go`, expected to fail.
