// Package stripes tests the conversion of chunks to Reed-Solomon stripes, on clusters inside the test process.
package stripes
