package http1

import "time"

// AppendDate appends date in UTC and in http.TimeFormat, without the cost of interpreting that layout. A get formats
// two dates. The year must be between 0 and 9999.
func AppendDate(destination []byte, date time.Time) []byte {
	date = date.UTC()
	year, month, day := date.Date()
	hour, minute, second := date.Clock()
	destination = append(append(destination, date.Weekday().String()[:3]...), ", "...)
	destination = append(append(appendTwoDigits(destination, day), ' '), month.String()[:3]...)
	destination = appendTwoDigits(appendTwoDigits(append(destination, ' '), year/100), year%100)
	destination = appendTwoDigits(append(destination, ' '), hour)
	destination = appendTwoDigits(append(destination, ':'), minute)
	destination = appendTwoDigits(append(destination, ':'), second)
	return append(destination, " GMT"...)
}

func appendTwoDigits(destination []byte, value int) []byte {
	return append(destination, byte('0'+value/10), byte('0'+value%10))
}
