/* Macros shared by all models. */

#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define COUNT_BITS(mask) \
  (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) + HAS_BIT(mask, 3) + HAS_BIT(mask, 4))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define WHEN(condition, statements) if :: condition -> statements :: else fi
#define STRING(text) #text

/*
 * A named assertion. spec/check reads the name from the verifier's output, so a counterexample
 * must violate the property that checks.toml expects.
 */
#define REQUIRE(name, condition) \
  if \
  :: condition \
  :: else -> printf(STRING(violated name\n)); assert(false) \
  fi

/*
 * Reports, once per search, that a state satisfies condition. name is an mtype constant, and
 * checks.toml lists the goals that each search must reach.
 */
hidden byte is_goal_reported[32];
#define GOAL(name, condition) \
  if \
  :: !is_goal_reported[name] && (condition) -> \
    is_goal_reported[name] = true; printf(STRING(reached name\n)) \
  :: else \
  fi
