package simulation

import (
	"math"
	"math/rand/v2"
)

// generator is not safe for concurrent use, so each goroutine forks its own.
type generator struct {
	*rand.Rand
}

func newGenerator(seed uint64) generator {
	return generator{rand.New(rand.NewPCG(seed, seed))}
}

func (g generator) fork() generator {
	return newGenerator(g.Uint64())
}

func (g generator) drawBool(probability float64) bool {
	return g.Float64() < probability
}

// drawLogUniform makes each order of magnitude between low and high equally likely.
func drawLogUniform[Number ~int | ~int64](random generator, low, high Number) Number {
	return Number(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func drawElement[Element any](random generator, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawWeighted[Element any](random generator, elements []Element, getWeight func(Element) int) (drawn Element) {
	totalWeight := 0
	for _, element := range elements {
		if totalWeight += getWeight(element); random.IntN(totalWeight) < getWeight(element) {
			drawn = element
		}
	}
	return drawn
}
