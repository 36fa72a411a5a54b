package checksum

import "encoding/binary"

// Part is the checksum of one part of a multipart upload.
type Part struct {
	Value     []byte
	SizeBytes int64
}

// ComputeComposite returns the checksum of the parts' concatenated checksums.
func (a *Algorithm) ComputeComposite(parts []Part) []byte {
	state := a.New()
	for _, part := range parts {
		state.Write(part.Value)
	}
	return state.Sum(nil)
}

// IsCRC reports whether CombineCRCs applies to a.
func (a *Algorithm) IsCRC() bool {
	return a.polynomial != 0
}

// CombineCRCs returns the CRC of the parts' concatenated content, in time logarithmic in their sizes.
//
// Each of these CRCs has an initial value equal to its final XOR mask, so in the ring of polynomials over GF(2) modulo
// the generator, crc(A + B) = crc(A) * x^(8 * len(B)) + crc(B).
func (a *Algorithm) CombineCRCs(parts []Part) []byte {
	var crc uint64
	for _, part := range parts {
		var padded [8]byte
		copy(padded[len(padded)-a.sizeBytes:], part.Value)
		crc = a.shiftCRC(crc, part.SizeBytes) ^ binary.BigEndian.Uint64(padded[:])
	}
	return binary.BigEndian.AppendUint64(nil, crc)[8-a.sizeBytes:]
}

// shiftCRC returns crc * x^(8 * byteCount), by repeated squaring.
func (a *Algorithm) shiftCRC(crc uint64, byteCount int64) uint64 {
	for power := a.getMonomial(8); byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			crc = a.multiplyPolynomials(crc, power)
		}
		power = a.multiplyPolynomials(power, power)
	}
	return crc
}

// getMonomial returns x^degree. In reversed bit order, the highest bit is the coefficient of x^0.
func (a *Algorithm) getMonomial(degree int) uint64 {
	return 1 << (8*a.sizeBytes - 1 - degree)
}

func (a *Algorithm) multiplyPolynomials(left, right uint64) (product uint64) {
	for term := a.getMonomial(0); term != 0; term >>= 1 {
		if left&term != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*a.polynomial
	}
	return product
}
